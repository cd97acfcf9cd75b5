#pragma once

#include "host/fleet/balance.h"

namespace farfence::host {

// In a fleet that is over half full, no group is kept whole at the price of a donor far above the mean.
[[nodiscard]] double highest_fill_for_groups(const FleetView& fleet);

// One round of balancing for a host that keeps its groups together. A group leaves a full donor as a whole:
// it is given another, and is then gathered like any that has come apart.
class GroupMoves {
 public:
  GroupMoves(const FleetView& fleet, std::vector<SharedGroup> groups, std::mt19937_64& random);

  // Has some groups begin to leave. Returns the excesses that cannot wait for whole groups.
  std::vector<Excess> relieve(std::vector<Excess> excesses);
  // Moves that bring each group's copies to its donors.
  std::vector<Move> gather();

 private:
  [[nodiscard]] std::optional<DonorIndex> successor(const Group& group, DonorIndex leaving, Ceiling ceiling);
  // Whether any group could leave that donor.
  bool relieve_one(const Excess& excess);
  void leave(Group& group, DonorIndex from, DonorIndex to, Ceiling ceiling);
  void leave_crowd(Group& group);
  [[nodiscard]] DonorList donors_to_gather_on(const Group& group) const;
  [[nodiscard]] bool should_stay_apart(const Group& group, const Group::Holder& apart,
                                       const DonorList& to) const;
  [[nodiscard]] bool has_too_much_room(uint32_t domain, double share) const;

  const FleetView& fleet_;
  std::vector<SharedGroup> groups_;
  std::mt19937_64& random_;
  Ceiling ceiling_;
  Ceiling batch_ceiling_;
  double highest_fill_ = highest_fill_for_groups(fleet_);
  size_t domains_ = 0;
  int64_t copies_leaving_ = 0;
};

}  // namespace farfence::host
