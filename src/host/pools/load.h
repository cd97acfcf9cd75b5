#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// How much work a pool has had lately.
class Load {
 public:
  // Since the pool began.
  struct Totals {
    Duration busy{};
    uint64_t visits = 0;
  };

  explicit Load(Duration memory) : memory_(memory) {}

  [[nodiscard]] Instant window_ends() const { return since_ + kWindow; }

  // `threads` were at work during the window.
  void close_window(const Totals& totals, unsigned threads, Instant now) {
    const double seconds = to_seconds(now - std::exchange(since_, now));
    const Totals before = std::exchange(totals_, totals);
    const auto follow = [&](double& mean, double latest, Duration memory) {
      mean = std::lerp(latest, mean, std::exp(-seconds / to_seconds(memory)));
    };
    const double busy = to_seconds(totals.busy - before.busy) / seconds;
    follow(threads_, busy, memory_);
    follow(visits_per_second_, static_cast<double>(totals.visits - before.visits) / seconds, kVisitMemory);
    // Threads that never rest may be far too few, so the mean is not waited for.
    if (busy > kSaturated * threads) threads_ = std::max(threads_, busy);
  }

  // Square-root staffing: the chance that work finds every thread busy depends on `margin`, not on the load.
  [[nodiscard]] unsigned threads_needed(double margin) const {
    return static_cast<unsigned>(std::ceil(threads_ + margin * std::sqrt(threads_)));
  }
  [[nodiscard]] double visits_per_second() const { return visits_per_second_; }

 private:
  static constexpr Duration kWindow = 1ms;
  static constexpr Duration kVisitMemory = 50ms;
  static constexpr double kSaturated = 0.85;

  Duration memory_;
  Instant since_{};
  Totals totals_;
  double threads_ = 0;
  double visits_per_second_ = 0;
};

}  // namespace farfence::host
