#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace farfence::net {

// Notices that the network drops all of one port's bulk requests to a listener that answers other ports, or
// this port's urgent requests. Bonds and routers choose a link by port numbers, so a dead link takes some
// flows for good.
class DeadFlow {
 public:
  // Call it before each request, with the time of the listener's last answer to any port. True if the port
  // should change its number.
  bool on_request(Instant others_answered_at, Instant now) {
    if (unanswered_ != 0 && now - counted_at_ < gap_) return false;
    const Instant before = std::exchange(counted_at_, now);
    const bool is_alive = std::exchange(urgent_answered_, false) || others_answered_at >= before;
    if (++unanswered_ < kUnansweredForProof || !is_alive) return false;
    unanswered_ = 1;
    gap_ = std::min(2 * gap_, kLongestGap);  // A change loses the answers that are in a queue, however long.
    return true;
  }
  void on_reply() { *this = {}; }
  void on_urgent_reply() { urgent_answered_ = true; }

 private:
  // Requests are counted, a gap apart, so that neither a burst nor a pause proves anything.
  static constexpr unsigned kUnansweredForProof = 4;
  static constexpr Duration kLongestGap = 2s;

  unsigned unanswered_ = 0;
  Instant counted_at_{};
  bool urgent_answered_ = false;  // Since then.
  Duration gap_ = 125ms;
};

}  // namespace farfence::net
