#pragma once

#include "host/daemon/lane_thread.h"

namespace farfence::host {

// What a partition's stand-ins share with its demand thread.
struct Handover {
  std::atomic<bool> forking = false;  // Only the demand thread may read faults.
  std::atomic<unsigned> serving = 0;  // Stand-ins that may be reading or serving one.
};

// A demand lane that waits on the CPU of one of the program's threads, and serves that thread's faults there.
// No CPU then has to be woken, which costs more than the rest of a miss.
//
// It waits at idle priority, so it runs exactly when the program's thread has blocked, and the kernel counts
// the CPU as free when it wakes that thread. It serves at ordinary priority, so that it cannot be starved
// while it holds a fault or a lock. That leaves the final wake-up, which the demand thread repeats.
class StandIn {
 public:
  StandIn(const LaneSetting& setting, Handover& handover, CoreBudget& budget)
      : setting_(setting), handover_(handover), budget_(budget) {}
  ~StandIn();

  // The rest is for the demand thread. A stand-in retires by itself when no fault has come for a while.
  void post(int cpu);  // As far as the budget allows.
  static constexpr int kRetired = -1;
  [[nodiscard]] int cpu() const { return cpu_; }
  // Repeats its last wake-up a little later, since it may have been kept from making it.
  void back_up(Instant now);

 private:
  void run();
  void stand_on(int cpu);
  Instant step_back();
  bool serve_one();
  void see_through(Instant due);

  const LaneSetting& setting_;
  Handover& handover_;
  CoreBudget& budget_;
  bool latency_class_ = false;
  std::atomic<int> cpu_ = kRetired;
  std::atomic<int> tid_ = 0;
  std::atomic<Instant> owes_wake_since_ = kNever;
  std::atomic<PageRange> owed_{};
  Userfault::Reports reports_;
  std::vector<PageRange> wakes_;
  LaneThread thread_;
};

}  // namespace farfence::host
