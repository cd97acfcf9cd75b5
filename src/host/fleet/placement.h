// Where a new copy goes.
#pragma once

#include <optional>
#include <random>
#include <span>

#include "base/result.h"
#include "channel/channel.h"
#include "host/fleet/donor_view.h"
#include "host/fleet/group.h"
#include "host/state/records.h"
#include "members/room.h"

namespace farfence::host {

// Without the hosts' extents.
[[nodiscard]] FleetTable table_of(const FleetView& fleet);

[[nodiscard]] inline uint32_t extents_allowed(const DonorView& donor, Ceiling ceiling) {
  return ceiling.extents_of(donor.capacity_extents);
}
[[nodiscard]] inline uint32_t room_on(const DonorView& donor, Ceiling ceiling) {
  return std::max(extents_allowed(donor, ceiling), donor.committed_extents) - donor.committed_extents;
}
[[nodiscard]] inline bool has_room(const DonorView& donor, Ceiling ceiling) {
  return room_on(donor, ceiling) != 0;
}
// Beyond what is wanted there for greater needs.
[[nodiscard]] inline bool has_room_for(const DonorView& donor, wire::Need need) {
  return room_on(donor, wire::kFullCeiling) > donor.wanted.before(need);
}

// Of the donors that take copies.
[[nodiscard]] double mean_fill(const FleetView& fleet);
// Of all the room on those.
[[nodiscard]] double share_of_room(const FleetView& fleet, Ceiling ceiling, uint32_t domain);
// The one with over half, if any. Its room is wasted unless every further extent has a copy there.
[[nodiscard]] std::optional<uint32_t> domain_with_most_room(const FleetView& fleet, Ceiling ceiling);

struct PlacementRequest {
  Ceiling ceiling;
  std::span<const DonorIndex> holders;                       // Never chosen.
  absl::InlinedVector<uint32_t, kMostCopies> other_domains;  // Of the new copy's partners.
  std::span<const DonorIndex> cut_off;                       // From those, lately. The very last resort.
  bool sound_only = false;                                   // Otherwise an ailing donor is the last resort.
  std::span<const DonorIndex> only;                          // If there are any, no other will do.
  std::optional<DonorList> preferred;  // If the extent is kept with a group: its donors, the best first.
  // Those that share most with the holders already, the closest first. Up to half of the choice is left out.
  std::vector<DonorIndex> close_partners;
  bool is_new = false;  // The extent is not yet committed.
  wire::Need need = wire::Need::further;
  bool despite_drain = false;
  bool in_reach_only = false;  // None that is cut off will do.
};

// Failing a preferred one: a donor drawn at random, which scatters each donor's partners; or a second one, if
// that is clearly emptier.
tl::expected<DonorIndex, channel::Refusal> place(const FleetView& fleet, const PlacementRequest& request,
                                                 std::mt19937_64& random);

}  // namespace farfence::host
