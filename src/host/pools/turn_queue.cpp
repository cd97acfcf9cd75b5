#include "host/pools/turn_queue.h"

#include <algorithm>
#include <utility>

namespace farfence::host {
namespace {

constexpr Duration kHeadStart = 200us;

}  // namespace

void TurnQueue::add(Place& place) {
  place.share_ = &shares_[&place.run_];
  ++place.share_->processes;
}

void TurnQueue::remove(Place& place) {
  if (std::exchange(place.ready_, false)) std::erase(ready_, &place);
  set_timer(place, kNever);
  if (--place.share_->processes == 0) shares_.erase(&place.run_);
}

void TurnQueue::make_ready(Place& place) {
  if (std::exchange(place.ready_, true)) return;
  std::atomic<Duration::rep>& used = place.share_->used;
  if (const auto least = level_ - kHeadStart.count(); used < least) used = least;
  ready_.push_back(&place);
}

void TurnQueue::set_timer(Place& place, Instant due) {
  if (const Instant before = place.timer_.exchange(due); before != kNever) {
    auto timer = timers_.lower_bound(before);
    while (timer->second != &place) ++timer;
    timers_.erase(timer);
  }
  if (due != kNever) timers_.emplace(due, &place);
}

// A visitor may bring the due time forward meanwhile. Either that is read here, or it finds no timer.
void TurnQueue::update_timer(Place& place) {
  set_timer(place, kNever);
  set_timer(place, place.due());
}

void TurnQueue::update_first_timer() {
  while (!timers_.empty() && timers_.begin()->first < timers_.begin()->second->due())
    update_timer(*timers_.begin()->second);
}

Instant TurnQueue::next_due() const {
  if (!ready_.empty()) return {};
  return timers_.empty() ? kNever : timers_.begin()->first;
}

TurnQueue::Place* TurnQueue::take_next(Instant now) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    Place& place = *timers_.begin()->second;
    set_timer(place, kNever);
    const Instant due = place.due();
    due <= now ? make_ready(place) : set_timer(place, due);
  }
  if (ready_.empty()) return nullptr;
  const auto least =
      std::ranges::min_element(ready_, {}, [](const Place* one) { return one->share_->used.load(); });
  Place* const next = *least;
  ready_.erase(least);
  next->ready_ = false;
  level_ = std::max(level_, next->share_->used.load());
  return next;
}

}  // namespace farfence::host
