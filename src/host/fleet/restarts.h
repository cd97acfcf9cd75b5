#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// Tells when a donor restarts more often than its copies can be checked.
class Restarts {
 public:
  // Call it often. `all_safe` is whether each of the host's extents has all its copies, and they are checked.
  void note(uint64_t generation, bool up, bool all_safe, Instant now) {
    const Duration absence = now - up_at_;
    if (up) up_at_ = now;
    if (all_safe && !too_frequent(now)) in_a_row_ = 0;
    const uint64_t before = std::exchange(generation_, generation);
    if (before == 0 || generation - before < kMostRiseInOneLife) return;
    const Duration life = now - std::exchange(last_, now);
    in_a_row_ = life < kLongestLife ? in_a_row_ + 1 : 1;
    // A donor that was out of reach may have had many lives meanwhile.
    const Duration last_life = life - std::max(absence - kLongestPause, Duration());
    if (in_a_row_ >= kTooMany) distrusted_until_ = now + std::max(2 * last_life, kLeastDistrust);
  }

  [[nodiscard]] bool too_frequent(Instant now) const { return now < distrusted_until_; }

 private:
  // Damage raises a generation by one, and a start draws a new one at random.
  static constexpr uint64_t kMostRiseInOneLife = uint64_t{1} << 32;
  static constexpr Duration kLongestLife = 5min;
  static constexpr Duration kLeastDistrust = 3s;
  static constexpr Duration kLongestPause = 6s;  // Between two lives.
  static constexpr int kTooMany = 4;

  uint64_t generation_ = 0;
  int in_a_row_ = 0;
  Instant last_{};
  Instant up_at_{};
  Instant distrusted_until_{};
};

}  // namespace farfence::host
