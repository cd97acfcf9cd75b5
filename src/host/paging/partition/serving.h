#pragma once

#include "host/paging/partition/core.h"

namespace farfence::host {

// Takes faults and the replies to reads through the gate, or else the lock. See docs/miss-path.md.
class Serving {
 public:
  explicit Serving(PartitionCore& core) : core_(core) {}

  void serve(std::span<const Fault> faults, Lane& lane, Instant now);
  void take_pages(Lane& lane, Instant now);
  // When to call serve again.
  [[nodiscard]] Instant due() const;

 private:
  using Lock = PartitionCore::Lock;

  bool leave_log_to_upkeep(const Errands& errands, Instant now);
  void tend_frame_queue();
  void note_hedges(const Errands& errands);
  bool wait_if_overdue(Lock& lock, Instant now);
  void serve_rest(FaultList& faults, Lane& lane, Lock& lock, Instant now);
  void run(Errands& errands, Lane& lane, Instant now);
  void take_read_ahead(Lane& lane, Instant now);
  void take_failures(const Lane& lane, Instant now);

  PartitionCore& core_;
  alignas(64) std::atomic<Instant> demand_due_{};
  std::atomic<Instant> hedge_due_ = kNever;      // It counts only while some page is loading.
  std::atomic<Instant> put_off_since_ = kNever;  // Since when workers have found the lock taken.
  std::atomic<bool> one_waits_ = false;
  EarlyReads early_;  // These too count only while some page is loading.
};

}  // namespace farfence::host
