#pragma once

#include <algorithm>

#include "base/time.h"

namespace farfence::host {

// When to look again for something that may come unannounced. Each look takes processor time from whatever is
// awaited, so they thin out, and lengthen the oldest wait by an eighth at most.
class Backoff {
 public:
  explicit constexpr Backoff(Duration least) : least_(least) {}

  Instant next_look(Instant now) {
    constexpr Duration kLongest = 50ms;
    since_ = std::min(since_, now);
    return now + std::clamp<Duration>((now - since_) / 8, least_, kLongest);
  }
  void reset() { since_ = kNever; }

 private:
  Duration least_;
  Instant since_ = kNever;
};

}  // namespace farfence::host
