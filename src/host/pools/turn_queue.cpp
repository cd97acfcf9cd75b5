#include "host/pools/turn_queue.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

constexpr Duration kHeadStart = 200us;
constexpr int kLatencyClassWeight = 4;

}  // namespace

void TurnQueue::add(Place& place) {
  place.share_ = &shares_[&place.run_];
  ++place.share_->processes;
}

void TurnQueue::remove(Place& place) {
  withdraw(place);
  if (--place.share_->processes == 0) shares_.erase(&place.run_);
}

void TurnQueue::make_ready(Place& place) {
  if (std::exchange(place.ready_, true)) return;
  Duration& used = place.share_->used;
  used = std::max(used, place.latency_class() ? level_ - kHeadStart : level_);
  ready_.push_back(&place);
}

void TurnQueue::set_timer(Place& place, Instant due) {
  if (due == place.timer_) return;
  if (place.timer_ != kNever) {
    auto timer = timers_.lower_bound(place.timer_);
    while (timer->second != &place) ++timer;
    timers_.erase(timer);
  }
  if (due != kNever) timers_.emplace(due, &place);
  place.timer_ = due;
}

void TurnQueue::withdraw(Place& place) {
  if (std::exchange(place.ready_, false)) std::erase(ready_, &place);
  set_timer(place, kNever);
}

Instant TurnQueue::next_due() const {
  if (!ready_.empty()) return {};
  return timers_.empty() ? kNever : timers_.begin()->first;
}

TurnQueue::Place* TurnQueue::take_next(Instant now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    Place& place = *timers_.begin()->second;
    set_timer(place, kNever);
    make_ready(place);
  }
  if (ready_.empty()) return nullptr;
  Place* const next = std::ranges::min(ready_, {}, [](const Place* place) { return place->share_->used; });
  level_ = std::max(level_, next->share_->used);
  withdraw(*next);
  return next;
}

void TurnQueue::charge(Place& place, Duration time) {
  place.share_->used += place.latency_class() ? time / kLatencyClassWeight : time;
}

}  // namespace farfence::host
