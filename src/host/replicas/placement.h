// Where a new copy goes, and how full it may make a donor.
#pragma once

#include <optional>
#include <random>
#include <span>

#include "base/result.h"
#include "channel/channel.h"
#include "host/replicas/donor_view.h"
#include "host/state/records.h"

namespace farfence::host {

enum class Claim : uint8_t { batch, latency, repair };

// The part of each donor, in millionths, that this claim may fill. Repair may fill it all; the others leave
// room to absorb the largest donor; batch work also leaves the last tenth to the latency class.
uint32_t ceiling_for(const FleetView& fleet, Claim claim);
// How many extents, at two copies each, the latency class's ceiling admits to a fleet that is evenly filled.
[[nodiscard]] uint64_t extents_within_ceiling(const FleetView& fleet);
[[nodiscard]] uint32_t extents_allowed(const DonorView& donor, uint32_t ceiling);
[[nodiscard]] bool has_room(const DonorView& donor, uint32_t ceiling);

// Whether each domain's copies could all have partners in the others. A donor that has come back empty seems
// to have room, which other hosts' repairs may be about to need.
[[nodiscard]] bool has_room_for_partners(const FleetView& fleet);

struct PlacementRequest {
  uint32_t ceiling = 0;
  std::span<const DonorIndex> holders;   // Never chosen.
  std::optional<uint32_t> other_domain;  // Of the copy that the new one is to pair with.
  std::span<const DonorIndex> cut_off;   // From that copy's donor, lately. They are the very last resort.
  bool sound_only = false;               // Otherwise an ailing donor is the last resort.
};

// A donor drawn at random, which scatters each donor's partners; or a second one, if that is clearly emptier.
tl::expected<DonorIndex, channel::Refusal> place(const FleetView& fleet, const PlacementRequest& request,
                                                 std::mt19937_64& random);

}  // namespace farfence::host
