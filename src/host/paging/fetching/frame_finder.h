#pragma once

#include "base/running_clock.h"
#include "host/paging/evicting/eviction.h"

namespace farfence::host {

// Decides whether a fault under the lock may have a frame: a free one, or one by overdraft. It has a process
// killed whose pins leave it none.
class FrameFinder {
 public:
  // No page can leave during a fork, and the thread that forks may itself need one.
  static constexpr uint64_t kForkOverdraft = 4096;

  FrameFinder(Context& context, Outbox& outbox, Eviction& eviction)
      : context_(context), outbox_(outbox), eviction_(eviction) {}

  // These two enclose a pass over the waiting faults. The second returns whether any was starved.
  void begin_pass();
  bool end_pass(bool has_admitted, Instant now);

  bool must_give_way(Page page, Instant now);
  bool find_frame(bool write, Instant now);
  [[nodiscard]] bool writes_must_wait() const;
  [[nodiscard]] Instant starved_since() const { return starved_since_; }

 private:
  void judge_pins(Instant now);

  Context& context_;
  Outbox& outbox_;
  Eviction& eviction_;
  uint64_t overdrawn_by_reads_ = 0;  // Since replicas fell short. Writes may not have these frames.
  bool starved_ = false;
  Instant starved_since_ = kNever;
  RunningClock running_{250ms};
  Instant hopeless_since_ = kNever;  // By that clock.
};

}  // namespace farfence::host
