#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// How much work a pool has had lately.
class Load {
 public:
  explicit Load(Duration memory) : memory_(memory) {}

  void add(Duration busy, bool latency_class) {
    window_.threads += to_seconds(busy);
    ++(latency_class ? window_.service_visits : window_.other_visits);
  }

  [[nodiscard]] Instant window_ends() const { return since_ + kWindow; }

  // `threads` were at work during the window.
  void close_window(unsigned threads, Instant now) {
    const double seconds = to_seconds(now - std::exchange(since_, now));
    const Rates sums = std::exchange(window_, {});
    const auto follow = [&](double& mean, double sum, Duration memory) {
      mean = std::lerp(sum / seconds, mean, std::exp(-seconds / to_seconds(memory)));
    };
    follow(mean_.threads, sums.threads, memory_);
    follow(mean_.service_visits, sums.service_visits, kVisitMemory);
    follow(mean_.other_visits, sums.other_visits, kVisitMemory);
    // Threads that never rest may be far too few, so the mean is not waited for.
    if (const double busy = sums.threads / seconds; busy > kSaturated * threads)
      mean_.threads = std::max(mean_.threads, busy);
  }

  // Square-root staffing: the chance that work finds every thread busy depends on `margin`, not on the load.
  [[nodiscard]] unsigned threads_needed(double margin) const {
    return static_cast<unsigned>(std::ceil(mean_.threads + margin * std::sqrt(mean_.threads)));
  }
  // A miss is two visits. So this is 250 misses a second of the latency class, or 2,000 of others.
  [[nodiscard]] bool worth_a_core() const {
    return mean_.service_visits / 500 + mean_.other_visits / 4000 >= 1;
  }
  [[nodiscard]] bool includes_a_service() const { return mean_.service_visits >= 5; }

 private:
  static constexpr Duration kWindow = 1ms;
  static constexpr Duration kVisitMemory = 50ms;
  static constexpr double kSaturated = 0.85;

  struct Rates {
    double threads = 0;
    double service_visits = 0;
    double other_visits = 0;
  };

  Duration memory_;
  Instant since_{};
  Rates window_;  // Sums.
  Rates mean_;
};

}  // namespace farfence::host
