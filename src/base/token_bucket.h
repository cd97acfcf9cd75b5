#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace farfence {

// Lets something happen once in each `gap` in the long run, and in a burst after a rest. Uses that matter
// more pass a larger burst, and so find tokens when the others find none. Safe for any thread, though threads
// that race may share a token.
class TokenBucket {
 public:
  [[nodiscard]] Instant ready_at(Duration gap, int burst) const {
    return full_at_.load(std::memory_order_relaxed) - (gap * (burst - 1));
  }
  void spend(Duration gap, Instant now) {
    full_at_.store(std::max(full_at_.load(std::memory_order_relaxed), now) + gap, std::memory_order_relaxed);
  }
  void refund(Duration gap) {
    full_at_.store(full_at_.load(std::memory_order_relaxed) - gap, std::memory_order_relaxed);
  }
  [[nodiscard]] bool take(Duration gap, int burst, Instant now) {
    if (now < ready_at(gap, burst)) return false;
    spend(gap, now);
    return true;
  }

 private:
  std::atomic<Instant> full_at_{};
};

}  // namespace farfence
