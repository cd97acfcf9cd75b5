#pragma once

#include "sim/model/process.h"

namespace farfence::sim {

// Carries out the daemon's orders as the library's evictor does, a few steps at a time.
class Evictor {
 public:
  explicit Evictor(Process& process)
      : process_(process), thread_(process.stage.schedule, process.stage.dice, [this] { return step(); }) {}

  void ring() { thread_.wake(); }

 private:
  Instant step();
  void carry_out(const channel::Step& step);
  channel::Outcome evict(Page page, channel::Action action, uint32_t slot);

  Process& process_;
  Actor thread_;
  uint32_t next_step_ = 0;
  uint32_t next_page_ = 0;
};

}  // namespace farfence::sim
