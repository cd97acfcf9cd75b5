#pragma once

#include "host/daemon/lanes/lane_thread.h"

namespace farfence::host {

// Keeps a partition's assistants out of the way of a fork, which the demand thread must see alone.
struct ForkGate {
  std::atomic<bool> closed = false;
  std::atomic<unsigned> inside = 0;

  // Calls `work` unless the gate is closed, and returns what it does.
  template <typename Work>
  bool pass(Work&& work) {
    ++inside;
    const bool worked = !closed && work();
    --inside;
    return worked;
  }
};

// A further demand lane, which shares the demand thread's work while several faults or hints wait at once.
// The demand thread calls it in, and it retires by itself.
class Assistant {
 public:
  Assistant(const LaneSetting& setting, ForkGate& gate, CoreBudget& polling)
      : setting_(setting), gate_(gate), polling_(polling) {}

  void call_in();
  [[nodiscard]] bool on_duty() const { return on_duty_; }

 private:
  void run();
  void do_duty();
  bool step();

  const LaneSetting& setting_;
  ForkGate& gate_;
  CoreBudget& polling_;
  std::vector<Fault> faults_;
  std::atomic<bool> on_duty_ = false;
  LaneThread thread_;  // Last, so that it stops first.
};

}  // namespace farfence::host
