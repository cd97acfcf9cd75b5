#pragma once

#include <algorithm>

#include "base/time.h"

namespace farfence::net {

// Notices that a flow's requests go unanswered. An answer puts a new one in its place.
class DeadFlow {
 public:
  // Call it before each request. True if another flow should be tried. It reads no clock while each request
  // is answered before the next.
  bool on_request() {
    if (unanswered_ != 0) {
      const Instant now = clock_now();
      if (now - counted_at_ < gap_) return false;
      counted_at_ = now;
    }
    if (++unanswered_ < kUnansweredForProof) return false;
    unanswered_ = 2;
    ++changes_;
    gap_ = std::min(gap_ * 5 / 4, kLongestGap);  // In the end a flow outlasts any queue.
    return true;
  }
  // Every third try is the first flow's again, since a full firewall passes no new one.
  [[nodiscard]] bool is_turn_of_home() const { return changes_ % 3 == 0; }

 private:
  // From the second on, requests are counted a gap apart, so that neither a burst nor a pause proves
  // anything.
  static constexpr unsigned kUnansweredForProof = 4;
  static constexpr Duration kLongestGap = 3s;

  unsigned unanswered_ = 0;
  unsigned changes_ = 0;
  Instant counted_at_{};
  Duration gap_ = 60ms;
};

}  // namespace farfence::net
