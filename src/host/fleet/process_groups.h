#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "host/fleet/group.h"
#include "host/state/records.h"

namespace farfence::host {

struct FleetState;

// Which group each extent of one process is in. It has as few as will hold it, and a run's small processes
// share one. For one thread at a time.
class ProcessGroups {
 public:
  ProcessGroups(FleetState& state, const PartitionRecord& record) : state_(state), record_(record) {}

  // Finds the groups again from where the record's copies are.
  void restore(const absl::btree_set<Extent>& extents);
  // So many extents are coming. If they need several groups they take turns, which spreads a scan.
  void expect(size_t extents);
  // Whether donors are about to be chosen for a whole group of those.
  [[nodiscard]] bool founds_a_group() const;
  // For extents that are to be cloned from the parent's.
  void inherit(std::span<const Extent> extents, const ProcessGroups& parent);
  // Puts new extents in the leader's group, as far as that has room. Returns how many.
  size_t follow(Extent leader, std::span<const Extent> extents);
  // One of each. An extent joins a group with its first copy.
  void count_copies(std::span<const Extent> extents, DonorIndex donor, int change);
  void count_copy(Extent extent, DonorIndex donor, int change) { count_copies({&extent, 1}, donor, change); }
  // With the copies that the record still has.
  void close(std::span<const Extent> extents);
  // The process's total. If it stays busy it is split into a few groups, so that two donors do not bear it
  // all.
  void note_misses(uint64_t misses, Instant now);

  [[nodiscard]] const Group& of(Extent extent);
  [[nodiscard]] bool has(const Group& group) const;
  [[nodiscard]] bool has(Extent extent) const { return by_extent_.contains(extent); }
  void keep_still_until(Instant end);

 private:
  struct Share {
    SharedGroup group;
    size_t extents = 0;             // This process's.
    const Group* origin = nullptr;  // The parent's, that it was cloned from.
  };

  [[nodiscard]] size_t room_in(const Group& group) const;
  [[nodiscard]] SharedGroup group_of_run(const std::predicate<Group> auto& suits) const;
  SharedGroup new_group();
  void split_into(size_t groups);
  void quit(const Group& group);
  void choose_groups_for(size_t extents);
  SharedGroup group_to_restore_to(const DonorList& donors, size_t extents, size_t most_groups);
  void inherit(Extent extent, const ProcessGroups& parent);
  Group& find_or_join(Extent extent);
  Share& join(Extent extent, const SharedGroup& group);

  FleetState& state_;
  const PartitionRecord& record_;
  absl::flat_hash_map<Extent, Group*> by_extent_;
  std::vector<Share> shares_;
  std::vector<SharedGroup> filling_;  // New extents go to these in turn.
  size_t turn_ = 0;
  uint64_t misses_ = 0;
  Instant counted_at_{};
};

}  // namespace farfence::host
