#include "host/paging/partition/fork_watch.h"

namespace farfence::host {

Instant review_fork(PartitionCore& core, Instant now) {
  constexpr Duration kLongestFreeze = 1s;
  constexpr Duration kLongestHoldOnDrain = 5s;  // The kernel itself may take a second over a large fork.
  if (core.calls.in_progress() || !core.context.frozen()) return kNever;
  Snapshot& snapshot = *core.calls.snapshot();
  if (now < snapshot.frozen_at() + kLongestFreeze) return snapshot.frozen_at() + kLongestFreeze;
  const Instant drain_due = snapshot.frozen_at() + kLongestHoldOnDrain;
  const bool starves =
      std::min(core.faults.starved_since(), core.room.waiting_since()) < now - kLongestFreeze &&
      !core.context.channel.holds.forking;
  if (starves || !snapshot.clones_are_safe() || (now >= drain_due && snapshot.clones_hold_up_a_drain())) {
    core.calls.abandon_fork();
  }
  return now < drain_due ? drain_due : kNever;
}

}  // namespace farfence::host
