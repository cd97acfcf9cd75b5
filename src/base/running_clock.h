#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace farfence {

// The time in which its owner was running, for timeouts that must not count the owner's own pauses.
class RunningClock {
 public:
  // A running owner reads the clock at least this often. The rest of a longer gap does not count.
  explicit RunningClock(Duration longest_gap) : longest_gap_(longest_gap) {}

  Instant read(Instant now) {
    const Instant last = last_read_.value_or(now);
    paused_ += std::max(now - last - longest_gap_, Duration::zero());
    last_read_ = std::max(last, now);
    return *last_read_ - paused_;
  }

 private:
  Duration longest_gap_;
  std::optional<Instant> last_read_;
  Duration paused_{};
};

}  // namespace farfence
