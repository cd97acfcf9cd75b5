#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/spinning_mutex.h"
#include "base/time.h"

namespace farfence::host {

// How long the kernel's reports of faults wait to be read. They bear no time. But they form a queue, so now
// and then somebody counts it, and the time to read that many is the wait of those who come after.
// Safe for any thread. While nothing is queued it costs a reader one load.
class ReportDelay {
 public:
  // `count` returns the length of the queue, which this passes on.
  size_t look(Instant now, auto count) {
    const uint64_t read_before = read_;
    watching_ = true;
    const size_t queued = count();
    const std::lock_guard lock(mutex_);
    if (read_ >= read_before + queued) {
      forget();
    } else if (counted_at_ == kNever) {
      counted_at_ = now;
      last_counted_ = read_before + queued;
      watching_ = true;
    }
    return queued;
  }

  // For reports that have just been read.
  Duration on_read(size_t count, bool queue_is_empty, Instant now) {
    if (!watching_.load(std::memory_order_relaxed)) return {};
    const std::lock_guard lock(mutex_);
    const Duration so_far = now - std::min(counted_at_, now);
    const Duration delay = std::max(measured_, so_far);
    if ((read_ += count) >= last_counted_ && counted_at_ != kNever) {
      measured_ = so_far;
      counted_at_ = kNever;
    }
    if (queue_is_empty && counted_at_ == kNever) measured_ = {};
    return delay;
  }

 private:
  void forget() {
    counted_at_ = kNever;
    measured_ = {};
    watching_ = false;
  }

  std::atomic<bool> watching_ = false;
  SpinningMutex mutex_;
  std::atomic<uint64_t> read_ = 0;  // While watching.
  uint64_t last_counted_ = 0;
  Instant counted_at_ = kNever;
  Duration measured_{};
};

}  // namespace farfence::host
