#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "channel/channel.h"
#include "host/replicas/clone_room.h"
#include "host/replicas/repair.h"
#include "host/replicas/replicas.h"
#include "host/replicas/standstill.h"

namespace farfence::host {

// A fork's wait until every extent has two complete copies. A child that got only the copies that are up
// would not survive the loss of one donor while another is merely away, so it must then wait in its turn.
// It also makes room for the clones. It lasts from call to call, so the process need hold no lock meanwhile.
// Within its run's reserved room, a fork does without third copies if it must, as an allocation does.
class RepairWait {
 public:
  RepairWait(Replicas& replicas, Fleet& fleet, const Repair& repair, Claim claim, Instant now);

  // Call again within a few milliseconds, until it gives the verdict.
  std::optional<channel::Refusal> step(Instant now);
  // Of copies, in the parent's map or the child's.
  [[nodiscard]] bool has_enough(const ExtentMap& map, Extent extent) const;
  [[nodiscard]] bool has_enough(const ExtentMap& map, std::span<const Extent> extents) const;
  [[nodiscard]] bool has_enough(const ExtentTotals& totals) const {
    if (one_will_do_) return totals.sourceless == 0;
    return totals.single_copy == 0 && (totals.missing_third == 0 || !needs_thirds_);
  }
  void leave_repair_to_child() { one_will_do_ = true; }
  // Such a child cannot be refused any more, only killed. So it does without third copies if it must.
  void wait_as_child() { is_child_ = true; }
  void renew_hope(Instant now) { hopeful_at_ = now; }
  // For the rest of the fork to carry on with, so that its waits have one bound.
  Standstill& standstill() { return standstill_; }
  // It is empty while neither a snapshot nor a move needs it.
  RoomClaim& claim() { return claim_; }
  void on_end_of_snapshot() {
    if (room_) return;
    claim_.stop_asking();
    claim_.resize(0);
  }
  // These two have the next steps move copies.
  void avoid_crowded_donors(Instant now);
  // False if there have been too many.
  [[nodiscard]] bool on_refused_clones(Instant now);

 private:
  std::optional<channel::Refusal> await_copies_and_room(Instant now);
  // Whether there is now less to wait for.
  bool do_without_thirds(Instant now);
  void make_room(CloneRoom::Margin margin, Instant now);
  [[nodiscard]] bool hasten_repair();
  [[nodiscard]] bool was_repaired(Extent extent) const;
  [[nodiscard]] bool is_stranded(Instant now);

  ExtentMap& map_;
  Grants& grants_;
  Fleet& fleet_;
  const Repair& repair_;
  std::deque<Extent> unsafe_;  // As last surveyed, less those that have been seen safe or closed since.
  Instant hopeful_at_;         // When repair last had somewhere to copy to.
  std::pair<Extent, Instant> stranded_{0, kNever};  // The first of them, and since when, if its pulls fail.
  std::vector<wire::CopyId> were_complete_;         // At the last step, in the extents that it hastened.
  Standstill standstill_;
  RoomClaim claim_;
  std::optional<CloneRoom> room_;  // Being made.
  bool needs_thirds_ = map_.wanted() > kLeastCopies;
  bool one_will_do_ = false;
  bool is_child_ = false;
  bool has_made_room_ = false;
  unsigned refusals_ = 0;
};

}  // namespace farfence::host
