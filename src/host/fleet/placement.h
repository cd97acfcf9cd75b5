// Where a new copy goes, and how full it may make a donor.
#pragma once

#include <optional>
#include <random>
#include <span>

#include "base/result.h"
#include "channel/channel.h"
#include "host/fleet/donor_view.h"
#include "host/state/records.h"

namespace farfence::host {

enum class Claim : uint8_t { batch, latency, repair };

// How far a grant may fill each donor.
struct Ceiling {
  // NOLINTNEXTLINE(google-explicit-constructor): most ceilings are just a part.
  Ceiling(uint32_t part = 0, uint32_t largest = UINT32_MAX) : millionths(part), largest_size(largest) {}

  // In millionths of its whole capacity.
  [[nodiscard]] uint32_t on(const DonorView& donor) const;

  uint32_t millionths;
  uint32_t largest_size;  // In extents. A donor's room beyond this does not count.
};

// The part of each donor that this claim may fill. Repair may fill it all; the others leave
// room to absorb the largest donor; batch work also leaves the last tenth to the latency class.
Ceiling ceiling_for(const FleetView& fleet, Claim claim);
// How many extents, at two copies each, the latency class's ceiling admits to a fleet that is evenly filled.
[[nodiscard]] uint64_t extents_within_ceiling(const FleetView& fleet);
// With every donor that may yet return up, staying, and in possession of its memory.
[[nodiscard]] FleetView at_its_best(FleetView fleet);
// Whether donors are still taking memory, and would then be large enough for so many extents. One that gets
// no more stops saying that it takes any.
[[nodiscard]] bool may_fit_later(const FleetView& fleet, size_t extents);
[[nodiscard]] uint32_t extents_allowed(const DonorView& donor, Ceiling ceiling);
[[nodiscard]] bool has_room(const DonorView& donor, Ceiling ceiling);

// Whether each domain's copies could all have partners in the others. A donor that has come back empty seems
// to have room, which other hosts' repairs may be about to need.
[[nodiscard]] bool has_room_for_partners(const FleetView& fleet);

struct PlacementRequest {
  Ceiling ceiling;
  std::span<const DonorIndex> holders;   // Never chosen.
  std::optional<uint32_t> other_domain;  // Of the copy that the new one is to pair with.
  std::span<const DonorIndex> cut_off;   // From that copy's donor, lately. They are the very last resort.
  bool sound_only = false;               // Otherwise an ailing donor is the last resort.
};

// A donor drawn at random, which scatters each donor's partners; or a second one, if that is clearly emptier.
tl::expected<DonorIndex, channel::Refusal> place(const FleetView& fleet, const PlacementRequest& request,
                                                 std::mt19937_64& random);

}  // namespace farfence::host
