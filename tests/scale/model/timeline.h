#pragma once

#include <absl/container/inlined_vector.h>

#include <queue>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace farfence::scale {

class Event {
 public:
  virtual ~Event() = default;
  virtual void happen(Instant now) = 0;
};

// Simulated time, in ticks. A run has up to a billion events, so the near future is a ring and not a heap.
class Timeline {
 public:
  static constexpr Duration kTick = 256ns;

  [[nodiscard]] Instant now() const { return Instant(tick_ * kTick); }

  void schedule(Event& event, Instant at) {
    const int64_t tick = std::max(tick_, (at.time_since_epoch() + kTick - 1ns) / kTick);
    if (tick - tick_ < kRingTicks) {
      ring_[tick % kRingTicks].push_back(&event);
    } else {
      later_.push({tick, ++scheduled_, &event});
    }
  }

  void run_for(Duration time) {
    for (const int64_t end = tick_ + time / kTick; tick_ < end; ++tick_) {
      std::vector<Event*>& due = ring_[tick_ % kRingTicks];
      for (; !later_.empty() && later_.top().tick == tick_; later_.pop()) due.push_back(later_.top().event);
      // NOLINTNEXTLINE(modernize-loop-convert): events add to it.
      for (size_t index = 0; index < due.size(); ++index) due[index]->happen(now());
      due.clear();
    }
  }

 private:
  static constexpr int64_t kRingTicks = 4096;

  struct Later {
    int64_t tick;
    uint64_t order;
    Event* event;

    bool operator<(const Later& other) const {
      return std::tie(tick, order) > std::tie(other.tick, other.order);
    }
  };

  int64_t tick_ = 1h / kTick;  // The logic takes Instant{} for long ago.
  uint64_t scheduled_ = 0;
  std::vector<std::vector<Event*>> ring_{kRingTicks};
  std::priority_queue<Later> later_;
};

// Stands for a thread that sleeps until the time that `step` last returned, or until it is woken.
class Task : private Event {
 public:
  explicit Task(Timeline& timeline) : timeline_(timeline) {}

  void wake(Instant at = {}) {
    alarm_ = std::min(alarm_, at);
    if (alarm_ >= scheduled_.back()) return;
    scheduled_.push_back(alarm_);
    timeline_.schedule(*this, alarm_);
  }

 private:
  virtual Instant step(Instant now) = 0;

  void happen(Instant now) final {
    scheduled_.pop_back();
    if (now < alarm_) return wake(alarm_);
    alarm_ = kNever;
    wake(step(now));
  }

  Timeline& timeline_;
  Instant alarm_ = kNever;
  absl::InlinedVector<Instant, 6> scheduled_{kNever};  // Latest first. They cannot be called off.
};

}  // namespace farfence::scale
