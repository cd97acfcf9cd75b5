#include "sim/engine/schedule.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "sim/engine/violation.h"

namespace farfence::sim {
namespace {

constexpr uint64_t kMostSteps = 20'000'000;
constexpr int kMostPreempted = 2;

}  // namespace

void Schedule::at(Instant when, Task task) {
  events_.push_back({std::max(when, now_), ++last_order_, std::move(task)});
  std::push_heap(events_.begin(), events_.end());
}

void Schedule::between_steps(Duration delay, Task task) {
  after(delay, [this, task = std::move(task)] {
    if (preempted_ == 0) return task();
    held_back_.push_back(task);
  });
}

bool Schedule::run_next(Instant until) {
  if (events_.empty() || events_.front().when > until) {
    now_ = std::max(now_, until);
    return false;
  }
  require(++steps_ < kMostSteps, "progress: some thread runs without end");
  std::pop_heap(events_.begin(), events_.end());
  const Event event = std::move(events_.back());
  events_.pop_back();
  now_ = event.when;
  event.task();
  return true;
}

void Schedule::run_for(Duration duration) {
  for (const Instant until = now_ + duration; run_next(until);) {
    for (const Task& task : std::exchange(held_back_, {})) task();
  }
}

void Schedule::preempt_for(Duration duration) {
  if (preempted_ == kMostPreempted) return;
  ++preempted_;
  for (const Instant until = now_ + duration; run_next(until);) {
  }
  --preempted_;
}

void Actor::wake_at(Instant when) {
  when = std::max(when, schedule_.now());
  if (when >= due_) return;
  due_ = when;
  if (running_) return;
  const Duration delay = dice_.chance(0.01) ? dice_.below(500) * 1us : 1us + dice_.below(8000) * 1ns;
  schedule_.at(when + delay, [self = std::weak_ptr(self_), ticket = ++ticket_] {
    if (const auto actor = self.lock(); actor && (*actor)->ticket_ == ticket) (*actor)->run();
  });
}

void Actor::run() {
  due_ = kNever;
  running_ = true;
  const Instant wanted = step_();
  running_ = false;
  wake_at(std::min(wanted, std::exchange(due_, kNever)));
}

Duration draw_duration(Dice& dice, Duration least, Duration most) {
  const double factor = std::pow(to_seconds(most) / to_seconds(least), dice.fraction());
  return std::chrono::duration_cast<Duration>(least * factor);
}

}  // namespace farfence::sim
