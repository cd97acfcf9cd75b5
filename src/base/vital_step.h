// Tells a daemon that hangs from one that is merely busy for long, as with saving a store.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <list>
#include <mutex>

#include "base/time.h"

namespace farfence {

// Lasts for a step without which the daemon cannot serve, and which never takes long. A thread that others
// wait for has one for all its life, and renews it at each turn of its loop.
class VitalStep {
 public:
  static constexpr Duration kLongestSleep = 500ms;

  // Another thread asks `is_excused` once the step is overdue. It must not block.
  explicit VitalStep(std::function<bool()> is_excused = nullptr) : is_excused_(std::move(is_excused)) {
    const std::lock_guard lock(mutex_);
    entry_ = steps_.insert(steps_.end(), this);
  }
  VitalStep(const VitalStep&) = delete;
  VitalStep& operator=(const VitalStep&) = delete;
  ~VitalStep() {
    const std::lock_guard lock(mutex_);
    steps_.erase(entry_);
  }

  void renew(Instant now) { began_.store(now, std::memory_order_relaxed); }
  // Shortens a sleep, since one that never ends looks just like one for which no work has come.
  [[nodiscard]] Instant limit(Instant until) const {
    return watched_ ? std::min(until, began_.load(std::memory_order_relaxed) + kLongestSleep) : until;
  }

  // Call it before any thread has a step. Otherwise idle ones sleep for good.
  static void begin_watching() { watched_ = true; }
  static bool any_began_before(Instant time) { return earliest_before(time) < time; }
  // When the oldest step began, or `time` if none is older.
  static Instant earliest_before(Instant time) {
    const std::lock_guard lock(mutex_);
    for (const VitalStep* step : steps_) {
      if (const Instant began = step->began_; began < time && !(step->is_excused_ && step->is_excused_()))
        time = began;
    }
    return time;
  }

 private:
  static inline std::atomic<bool> watched_ = false;
  static inline std::mutex mutex_;
  static inline std::list<const VitalStep*> steps_;
  const std::function<bool()> is_excused_;
  std::atomic<Instant> began_ = clock_now();
  std::list<const VitalStep*>::iterator entry_;
};

}  // namespace farfence
