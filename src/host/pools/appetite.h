#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace farfence::host {

// Whether a run's misses alone take over three quarters of a worker. Safe for any thread; a race loses one
// visit.
class Appetite {
 public:
  void add(Duration visit, Instant now) {
    const Instant done_at = std::max(done_at_.load(std::memory_order_relaxed), now) + visit * 4 / 3;
    const bool falls_behind = done_at > now + kBurst;
    done_at_.store(falls_behind ? now : done_at, std::memory_order_relaxed);
    if (falls_behind) large_until_.store(now + kMemory, std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_large(Instant now) const {
    return now < large_until_.load(std::memory_order_relaxed);
  }

 private:
  static constexpr Duration kBurst = 3ms;
  static constexpr Duration kMemory = 500ms;

  std::atomic<Instant> done_at_{};  // When that share would have made all the visits so far.
  std::atomic<Instant> large_until_{};
};

}  // namespace farfence::host
