#pragma once

#include "host/paging/partition/core.h"

namespace farfence::host {

// All that no fault waits on directly: calls, eviction, write-back, read-ahead and repair. It takes the lock.
class Upkeep {
 public:
  explicit Upkeep(PartitionCore& core) : core_(core) {}

  // Does a little of each.
  void take_turn(Lane& lane, Instant now);
  // Any but that to a read for the process.
  void take_reply(Lane& lane, Instant now);
  // For any thread.
  [[nodiscard]] Instant next_turn() const { return next_turn_.load(std::memory_order_relaxed); }

 private:
  using Lock = PartitionCore::Lock;

  Instant step_calls(Lane& lane, Instant now);
  Instant tend_copies(Lane& lane, Instant now);
  [[nodiscard]] bool awaits_rebuild() const;
  Instant use_link(Lane& lane, Shipment& shipment, Instant now);
  void take_answer(const Lane& lane, wire::Reader reader, Instant now);
  void announce_progress(Lock& lock);

  PartitionCore& core_;
  alignas(64) std::atomic<Instant> next_turn_{};
  std::atomic<bool> awaits_rebuild_ = false;  // As of its last turn.
  Backoff turn_backoff_{200us};               // While the process has the turn to drop pages.
};

}  // namespace farfence::host
