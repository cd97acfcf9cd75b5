#include "host/pools/roster.h"

#include <algorithm>

namespace farfence::host {
namespace {

constexpr Duration kTimeToWake = 300us;  // Until then, one that was rung does not count as held up.

}  // namespace

void Roster::add(Worker& worker, Instant now, Rings& rings) {
  worker.asleep_ = true;
  worker.retired_ = false;
  worker.duty_changed_at_ = now;
  ++employed_;
  if (std::ranges::count(workers(), &worker) == 0) {
    workers_.at(count_) = &worker;
    ++count_;
  }
  assign_duty(now, rings);
}

void Roster::retire(Worker& worker) {
  worker.retired_ = true;
  --employed_;
}

void Roster::want(unsigned workers, Instant now, Rings& rings) {
  if (std::exchange(wanted_, workers) != workers) assign_duty(now, rings);
}

void Roster::set_held_up(Worker& worker, bool held_up, Instant now, Rings& rings) {
  worker.held_up_ = held_up;
  held_up_ += held_up ? 1 : -1;
  set_polling(worker, false);
  assign_duty(now, rings);
}

void Roster::set_asleep(Worker& worker, bool asleep) {
  if (worker.asleep_.exchange(asleep) != asleep && worker.on_duty_) asleep_on_duty_ += asleep ? 1 : -1;
}

void Roster::set_polling(Worker& worker, bool polling) {
  if (worker.polling_.exchange(polling) != polling) polling_ += polling ? 1 : -1;
}

bool Roster::any_listens() const {
  return std::ranges::any_of(
      workers(), [](const Worker* one) { return one->on_duty_ && one->asleep_ && one->listens_; });
}

Instant Roster::next_waking() const {
  Instant next = kNever;
  for (const Worker* worker : workers()) {
    if (worker->on_duty_ && worker->asleep_) next = std::min(next, worker->wakes_at_);
  }
  return next;
}

void Roster::wake_one(Instant now, Rings& rings) {
  for (Worker* worker : workers()) {
    if (worker->on_duty_ && worker->asleep_) return wake(*worker, now, rings);
  }
}

// One that comes on duty is woken, since it did not sleep on the processes' descriptors.
void Roster::assign_duty(Instant now, Rings& rings) {
  on_duty_ = 0;
  for (Worker* worker : workers()) {
    const bool on_duty = on_duty_ < wanted_ && !worker->held_up_ && !worker->retired_;
    on_duty_ += on_duty ? 1 : 0;
    if (on_duty == worker->on_duty_) continue;
    if (worker->asleep_) wake(*worker, now, rings);
    worker->on_duty_ = on_duty;
    worker->duty_changed_at_ = now;
  }
}

void Roster::wake(Worker& worker, Instant now, Rings& rings) {
  worker.seen_at_ = now + kTimeToWake;
  set_asleep(worker, false);
  rings.workers_.push_back(&worker);
}

}  // namespace farfence::host
