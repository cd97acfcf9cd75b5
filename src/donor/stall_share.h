#pragma once

#include <algorithm>

#include "base/time.h"

namespace farfence::donor {

// Whether a thread's stalls take more than a fortieth of its time. For one thread.
class StallShare {
 public:
  void add(Duration stall, Instant now) {
    const Duration debt = kOneIn * std::min(stall, kLongestStall);
    paid_off_at_ = std::min(std::max(paid_off_at_, now) + debt, now + kForgiven + kMemory);
  }
  // If it stalls no more.
  [[nodiscard]] Instant large_until() const { return paid_off_at_ - kForgiven; }

 private:
  static constexpr int kOneIn = 40;
  static constexpr Duration kLongestStall = 4ms;
  static constexpr Duration kForgiven = 2 * kOneIn * kLongestStall;
  static constexpr Duration kMemory = 500ms;

  Instant paid_off_at_{};
};

}  // namespace farfence::donor
