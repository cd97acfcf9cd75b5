// Tells a daemon that hangs from one that is merely busy for long, as with saving a store.
#pragma once

#include <list>
#include <mutex>

#include "base/time.h"

namespace farfence {

// Lasts for a step without which the daemon cannot serve, and which never takes long.
class VitalStep {
 public:
  VitalStep() {
    const std::lock_guard lock(mutex_);
    start_ = starts_.insert(starts_.end(), clock_now());
  }
  VitalStep(const VitalStep&) = delete;
  VitalStep& operator=(const VitalStep&) = delete;
  ~VitalStep() {
    const std::lock_guard lock(mutex_);
    starts_.erase(start_);
  }

  static bool any_began_before(Instant time) {
    const std::lock_guard lock(mutex_);
    return !starts_.empty() && starts_.front() < time;
  }

 private:
  static inline std::mutex mutex_;
  static inline std::list<Instant> starts_;
  std::list<Instant>::iterator start_;
};

}  // namespace farfence
