#include "sim/nodes/workers.h"

#include "sim/nodes/daemon.h"
#include "sim/page_books.h"
#include "sim/promises.h"

namespace farfence::sim {

class Workers::Thread final : public host::Worker {
 public:
  Thread(Daemon& daemon, host::Pool& served)
      : Worker(daemon.fleet.incarnation()),
        pool(served),
        daemon_(daemon),
        actor_(daemon.stage.schedule, daemon.stage.dice, [this] { return run(); }),
        port_(daemon.stage.network, daemon.host.id, actor_, [&daemon] { daemon.checkpoint(false); }) {}

  void start() {
    retired = false;
    pool.add(*this);
  }
  void ring() override { actor_.wake(); }

  host::Pool& pool;
  bool listening = false;
  bool retired = true;

 private:
  Instant run() {
    const Instant due = daemon_.run_step([this] { return step(); });
    for (const Service& service : daemon_.services()) {
      if (service.process().promises.is_promised(service.process())) check_page_books(service);
      service.process().promises.after_daemon_step(service);
    }
    return due;
  }

  Instant step() {
    if (retired) return kNever;
    listening = false;
    if (pool.step(*this)) return daemon_.now();
    const host::Pool::Rest rest = pool.rest(*this, false);
    listening = rest.listen;
    retired = rest.retire;
    return rest.sleep ? rest.until : daemon_.now();
  }

  std::optional<Bytes> receive() override {
    reply_ = port_.take_reply();
    return reply_ ? std::optional<Bytes>(reply_->message) : std::nullopt;
  }
  [[nodiscard]] bool is_blocked() const override { return daemon_.stage.dice.chance(0.5); }
  void transmit(Address to, Traffic traffic, Bytes head, Bytes payload) override {
    port_.send(to, traffic, head, payload);
  }

  Daemon& daemon_;
  Actor actor_;
  Port port_;
  std::optional<Port::Reply> reply_;
};

Instant Workers::Signals::now() { return owner.daemon_.now(); }

Workers::Workers(Daemon& daemon)
    : daemon_(daemon), standby_(daemon.stage.schedule, daemon.stage.dice, [this] {
        return daemon_.run_step([this] { return stand_by(); });
      }) {
  standby_.wake();
}

Workers::~Workers() = default;

void Workers::signal(const host::Pool& pool, uint32_t number) {
  signals_[static_cast<size_t>(pools.job_of(pool))].raised.push_back({number, host::kAllStripes});
  for (Thread& thread : threads_) {
    if (&thread.pool == &pool && thread.listening) thread.ring();
  }
}

void Workers::on_preemption() { standby_.wake_at(daemon_.stage.now() + kLookEvery); }

Instant Workers::stand_by() {
  const Instant now = daemon_.now();
  for (const host::Job job : host::kJobs) {
    host::Pool* const pool = &pools[job];
    pool->supervise(now);
    while (pool->needs_worker()) {
      const auto idle =
          std::ranges::find_if(threads_, [&](const Thread& one) { return &one.pool == pool && one.retired; });
      (idle != threads_.end() ? *idle : threads_.emplace_back(daemon_, *pool)).start();
    }
  }
  return daemon_.stage.schedule.any_preempted() ? now + kLookEvery : kNever;
}

}  // namespace farfence::sim
