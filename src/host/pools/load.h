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
    window_.visits += latency_class ? kLatencyClassWeight : 1;
  }

  [[nodiscard]] Instant window_ends() const { return since_ + kWindow; }

  // `threads` were at work during the window.
  void close_window(unsigned threads, Instant now) {
    const double seconds = to_seconds(now - std::exchange(since_, now));
    const Rates last{window_.threads / seconds, window_.visits / seconds};
    window_ = {};
    mean_.threads = std::lerp(last.threads, mean_.threads, std::exp(-seconds / to_seconds(memory_)));
    mean_.visits = std::lerp(last.visits, mean_.visits, std::exp(-seconds / to_seconds(kVisitMemory)));
    // Threads that never rest may be far too few, so the mean is not waited for.
    if (last.threads > kSaturated * threads) mean_.threads = std::max(mean_.threads, last.threads);
  }

  // Square-root staffing: the chance that work finds every thread busy depends on `margin`, not on the load.
  [[nodiscard]] unsigned threads_needed(double margin) const {
    return static_cast<unsigned>(std::ceil(mean_.threads + margin * std::sqrt(mean_.threads)));
  }
  [[nodiscard]] bool worth_a_core() const { return mean_.visits >= kVisitsWorthACore; }

 private:
  static constexpr Duration kWindow = 1ms;
  static constexpr Duration kVisitMemory = 50ms;
  static constexpr double kSaturated = 0.85;
  // A miss is two visits. So this is 2,000 misses a second, or 250 of the latency class.
  static constexpr double kVisitsWorthACore = 4000;
  static constexpr double kLatencyClassWeight = 8;

  struct Rates {
    double threads = 0;
    double visits = 0;
  };

  Duration memory_;
  Instant since_{};
  Rates window_;  // Sums.
  Rates mean_;
};

}  // namespace farfence::host
