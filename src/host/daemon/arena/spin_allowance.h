#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// Whether a process with a CPU quota can afford to spin through its misses. Spinning is charged to it, and a
// cgroup that spends its quota is stopped for the rest of a period of 100 ms.
class SpinAllowance {
 public:
  static constexpr Duration kReviewEvery = 5ms;

  struct Reading {
    Instant time;
    Duration used{};                 // By the process.
    uint64_t periods_throttled = 0;  // In its cgroup, whose other processes may have spent the quota.
  };

  SpinAllowance(double quota_cores, const Reading& first) : quota_cores_(quota_cores), last_(first) {}

  // Returns whether it may spin until the next review.
  bool review(const Reading& now) {
    const Reading before = std::exchange(last_, now);
    const bool throttled_by_others =
        now.periods_throttled != before.periods_throttled && saved_ > kMostSaved / 2;
    if (throttled_by_others) resting_until_ = now.time + kRestAfterThrottling;
    saved_ += kShare * (now.time - before.time) - (now.used - before.used) / quota_cores_;
    saved_ = std::clamp<Time>(saved_, -kMostOwed, kMostSaved);
    return saved_ > Time() && now.time >= resting_until_;
  }

 private:
  using Time = std::chrono::duration<double>;

  // A sudden burst can overdraw one period by a few ms. With less, chance would stop a busy service's
  // spinning just when it has a queue.
  static constexpr double kShare = 0.94;
  static constexpr Duration kMostSaved = 12ms;
  static constexpr Duration kMostOwed = 20ms;
  static constexpr Duration kRestAfterThrottling = 10s;

  double quota_cores_;
  Reading last_;
  Time saved_{};  // At the full quota.
  Instant resting_until_{};
};

}  // namespace farfence::host
