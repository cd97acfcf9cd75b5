#pragma once

#include <optional>

#include "host/paging/calls/inheritance.h"
#include "host/paging/calls/repair_wait.h"
#include "host/paging/evicting/eviction.h"
#include "host/paging/fetching/loader.h"
#include "host/paging/room/charge.h"
#include "host/replicas/budget.h"

namespace farfence::host {

// Prepares a fork. Once the donors have every page that is not in a frame, twice over, it has them clone
// each copy for the child, and freezes the partition. The kernel gives the child the mapped pages, and it
// inherits what is left in the outbox.
class Snapshot {
 public:
  Snapshot(Context& context, Loader& loader, const Outbox& outbox, Eviction& eviction,
           RepairWait& repair_wait, ChildRecord child, Advance advance, Instant now);
  Snapshot(const Snapshot&) = delete;
  ~Snapshot();

  // Call after every event, and again within a millisecond or so, until it gives the verdict.
  std::optional<channel::Refusal> step(Outgoing& outgoing, Budget& budget, Instant now);
  [[nodiscard]] bool awaits_repair() const { return stage_ == ForkStage::repairing; }
  // A write that passed the fork's hold has taken an extent that has no clone. The child needs another
  // snapshot.
  [[nodiscard]] bool is_outgrown() const { return stage_ == ForkStage::none; }
  void on_grant_reply(const wire::Header& header, wire::Reader reader);
  [[nodiscard]] uint64_t ticket() const { return child_.ticket; }
  [[nodiscard]] Advance& advance() { return advance_; }

  // Zero unless the fork is frozen.
  [[nodiscard]] ExtentTotals clone_totals();
  // These three are for a fork that is frozen.
  [[nodiscard]] Instant frozen_at() const { return frozen_at_; }
  [[nodiscard]] bool clones_are_safe();
  [[nodiscard]] bool clones_hold_up_a_drain();

  // The kernel has reported a fork. Nothing, unless it is the one prepared for.
  std::optional<Inheritance> hand_over();

 private:
  // The next extents of the present stage's walk, which has ended unless the budget has run out.
  std::vector<Extent> walk_on(Budget& budget);
  [[nodiscard]] bool copy_versions(Budget& budget);
  std::optional<channel::Refusal> clone(Outgoing& outgoing, Budget& budget, Instant now);
  [[nodiscard]] bool ask_for_clones(Budget& budget);
  std::optional<channel::Refusal> await_clones(Instant now);
  std::optional<channel::Refusal> on_clones_missing(Instant now);
  void start_cloning();
  std::nullopt_t start_again(Instant now);

  Context& context_;
  Loader& loader_;
  const Outbox& outbox_;
  Eviction& eviction_;
  RepairWait& repair_wait_;
  ChildRecord child_;
  Advance advance_;
  RoomClaim& claim_ = repair_wait_.claim();
  ForkStage& stage_ = context_.fork;
  Extent next_ = 0;  // Of the walk.
  Instant drain_until_{};
  Instant frozen_at_{};
  std::vector<UnwrittenPage> unwritten_;
  uint64_t revision_at_cloning_ = 0;
};

}  // namespace farfence::host
