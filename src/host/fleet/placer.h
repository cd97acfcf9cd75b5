#pragma once

#include <map>
#include <set>

#include "host/fleet/host_copies.h"
#include "host/fleet/placement.h"

namespace farfence::host {

using Pairs = std::set<std::pair<DonorIndex, DonorIndex>>;

// Chooses donors for new copies, by the loads that the whole host knows of.
class Placer {
 public:
  Placer(FleetState& state, DonorWatch& watch, HostCopies& copies)
      : state_(state), watch_(watch), copies_(copies) {}

  tl::expected<CopyRef, channel::Refusal> place_copy(PlacementRequest request, const Group& group,
                                                     Instant now);
  // See PlacementRequest::preferred.
  [[nodiscard]] std::optional<DonorList> preferred_by(const Group& group) const;
  // The pairs of donors that should get no more of this host's clones, in both orders. If one of a pair dies,
  // the other is the only source for all that they shared.
  [[nodiscard]] Pairs crowded_pairs() const;
  // Of this host's copies on that donor. Under the lock.
  [[nodiscard]] wire::Partners partners_of(DonorIndex donor) const;
  void note_full(DonorIndex donor, Ceiling ceiling);
  // A donor that cannot fill its copies stays empty, so its load alone would make it the first choice.
  void note_cut(DonorIndex source, DonorIndex target, Instant now);
  [[nodiscard]] std::vector<DonorIndex> cut_off_from(DonorIndex source, Instant now);

 private:
  void tell_of_new_pairs(DonorIndex donor, std::span<const DonorIndex> holders, Instant now);
  [[nodiscard]] std::vector<DonorIndex> closest_partners_of(std::span<const DonorIndex> holders) const;

  FleetState& state_;
  DonorWatch& watch_;
  HostCopies& copies_;
  std::map<DonorIndex, std::map<DonorIndex, Instant>>
      cuts_;  // By source: when each donor last failed to pull.
};

}  // namespace farfence::host
