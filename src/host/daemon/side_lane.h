#pragma once

#include "host/daemon/lane_thread.h"

namespace farfence::host {

// Keeps a partition's side lanes out of the way of a fork, which the demand thread must see alone.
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

// A further demand lane, which the demand thread calls in, and which retires by itself when faults stop
// coming.
class SideLane {
 public:
  SideLane(const LaneSetting& setting, ForkGate& gate) : setting_(setting), gate_(gate) {}
  virtual ~SideLane() = default;

  void call_in();
  [[nodiscard]] bool on_duty() const { return on_duty_; }

 protected:
  // Runs on the lane's thread. A derived class must stop that thread in its destructor.
  virtual void do_duty() = 0;

  const LaneSetting& setting_;
  ForkGate& gate_;
  Userfault::Reports reports_;
  LaneThread thread_;

 private:
  std::atomic<bool> on_duty_ = false;
};

// Shares the demand thread's work while several faults or hints wait at once.
class Assistant final : public SideLane {
 public:
  Assistant(const LaneSetting& setting, ForkGate& gate, CoreBudget& polling)
      : SideLane(setting, gate), polling_(polling) {}
  ~Assistant() override { thread_.stop(); }

 private:
  void do_duty() override;
  bool step();

  CoreBudget& polling_;
};

}  // namespace farfence::host
