// For `explain`: what a run has in fact missed lately.
//
// The controller's curve is smoothed over seconds, made convex, and leaves out the misses that no quota
// saves. That suits its decisions, but an operator compares the curve with the counters.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"

namespace farfence::host {

class RecentMisses {
 public:
  // One epoch's misses: all that were counted, and those of them that the curve is about.
  void add(Duration elapsed, double counted, double gauged) {
    epochs_.push_back({to_seconds(elapsed), counted, gauged});
    while (total(&Epoch::seconds) - epochs_.front().seconds >= kSeconds) epochs_.pop_front();
  }

  [[nodiscard]] double per_second() const { return rate(&Epoch::counted); }

  // Moves the curve's figure for some size, so that its figure `at_quota` becomes per_second().
  [[nodiscard]] double anchor(double estimate, double at_quota) const {
    const double gauged = std::min(rate(&Epoch::gauged), per_second());
    const double scaled = at_quota > 0 ? estimate * gauged / at_quota : estimate + gauged;
    // A hull passes below a cliff. That says nothing of the sizes that are well short of the cliff.
    const double shifted = gauged > at_quota ? estimate + gauged - at_quota : scaled;
    return per_second() - gauged + std::min(scaled, shifted);
  }

 private:
  static constexpr double kSeconds = 2;

  struct Epoch {
    double seconds;
    double counted;
    double gauged;
  };

  [[nodiscard]] double total(double Epoch::* part) const {
    double sum = 0;
    for (const Epoch& epoch : epochs_) sum += epoch.*part;
    return sum;
  }
  [[nodiscard]] double rate(double Epoch::* part) const {
    return epochs_.empty() ? 0 : total(part) / total(&Epoch::seconds);
  }

  std::deque<Epoch> epochs_;
};

}  // namespace farfence::host
