#pragma once

#include "sim/model/process.h"

namespace farfence::sim {

// Carries out the daemon's orders as the library's evictor and its assistants do: a few steps of any one at a
// time.
class Evictor {
 public:
  explicit Evictor(Process& process)
      : process_(process), thread_(process.stage.schedule, process.stage.dice, [this] { return step(); }) {}

  void ring() { thread_.wake(); }

 private:
  struct Progress {
    uint32_t steps = 0;
    uint32_t pages = 0;
  };

  Instant step();
  void return_wanted(uint32_t order_index);
  void advance(channel::Order& order, Progress& progress);
  void carry_out(const channel::Step& step, channel::Order& order, Progress& progress);
  channel::Outcome evict(Page page, channel::Action action, const channel::Order& order, uint32_t slot);

  Process& process_;
  Actor thread_;
  std::array<Progress, channel::kOrders> progress_;
};

}  // namespace farfence::sim
