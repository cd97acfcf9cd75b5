#pragma once

#include "host/daemon/side_lane.h"

namespace farfence::host {

// While one thread makes all of a partition's faults, this lane sleeps on that thread's CPU and serves them
// there. No other CPU then has to be woken, which costs as much as the rest of a miss.
//
// It wakes the thread at idle priority, because the kernel then counts the CPU as free and leaves the thread
// on it. It does everything else at ordinary priority, so that it cannot be starved while it holds a fault or
// a lock. The demand thread repeats the wake-up, in case it was starved of that.
class StandIn final : public SideLane {
 public:
  StandIn(const LaneSetting& setting, ForkGate& gate, const std::atomic<int>& pid)
      : SideLane(setting, gate), pid_(pid) {}
  ~StandIn() override;

  // These two are for the demand thread.
  void stand_in_for(int tid);
  bool back_up(Instant now);  // Returns whether it has served a fault.

 private:
  void do_duty() override;
  bool serve_one();
  void step_back();
  void follow();

  const std::atomic<int>& pid_;
  std::atomic<int> followed_ = 0;
  std::atomic<int> own_tid_ = 0;
  std::atomic<Instant> stepped_back_at_ = kNever;
  std::atomic<PageRange> to_wake_{};
  std::vector<PageRange> wakes_;
  int cpu_ = -1;  // The demand thread's, like the next.
  Instant followed_at_{};
};

}  // namespace farfence::host
