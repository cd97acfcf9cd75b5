// The shipped pools on simulated threads. None of them spins, and a preempted one is relieved like a real
// one.
#pragma once

#include <list>

#include "host/pools/pooled_partition.h"
#include "sim/engine/network.h"

namespace farfence::sim {

class Daemon;

class Workers {
  struct Signals final : host::Pool::System {
    explicit Signals(Workers& workers) : owner(workers) {}
    Instant now() override;
    host::Pool::Signals take_signals() override {
      host::Pool::Signals taken(raised.begin(), raised.end());
      raised.clear();
      return taken;
    }
    void on_short_handed() override { owner.standby_.wake(); }

    Workers& owner;
    std::vector<host::Pool::Signal> raised;
  };
  class Thread;

  Daemon& daemon_;
  std::deque<Signals> signals_;  // By job.

 public:
  explicit Workers(Daemon& daemon);
  ~Workers();

  // A descriptor of this process has become readable.
  void signal(const host::Pool& pool, uint32_t number);
  // The standby looks only while some thread is off its core, which saves steps.
  void on_preemption();

  host::Pools pools{{.all = 16}, [this](host::Job) -> Signals& { return signals_.emplace_back(*this); }};

 private:
  static constexpr Duration kLookEvery = 100us;

  Instant stand_by();

  Actor standby_;
  std::list<Thread> threads_;
};

}  // namespace farfence::sim
