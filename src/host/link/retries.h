// When a request is sent again.
#pragma once

#include <algorithm>

#include "host/link/link_scheduler.h"

namespace farfence::host {

inline constexpr Duration kHedgeAfter = 700us;
inline constexpr Duration kLongestHedge = 40ms;

// A timeout allows for a few round trips. But a few long ones are more than an access may wait.
constexpr Duration allow_for(int count, Duration round_trip) {
  return std::min<Duration>(count * round_trip, round_trip + 200ms);
}
// Another copy may be prompt, however long this one's round trip is.
constexpr Duration before_next_copy(Duration wait) { return std::min<Duration>(wait, 250ms); }

// Of a read that a thread waits for.
enum class Repeat : uint8_t {
  early,  // It is only slower than usual, which is not held against its donor.
  timely,
  overdue,
};

// For a read that a thread has waited for so long: when to ask the next copy.
constexpr Duration hedge_after(Duration waited, Duration round_trip) {
  return std::clamp(waited / 4, kHedgeAfter, kLongestHedge) + before_next_copy(3 * round_trip);
}

constexpr Duration resend_write_after(Duration round_trip) { return 20ms + allow_for(4, round_trip); }
// For a write that has waited so long. A donor that is merely behind would be buried under even repeats.
constexpr Duration resend_write_again_after(Duration waited, Duration round_trip) {
  return std::max(resend_write_after(round_trip), std::min<Duration>(waited, 250ms));
}
// Read-ahead that a thread waits for gets longer than a hedge, since it queues behind other read-ahead.
constexpr Duration demand_read_ahead_after(Duration round_trip) {
  return 3ms + before_next_copy(4 * round_trip);
}
constexpr Duration abandon_read_ahead_after(Duration round_trip) { return 50ms + allow_for(4, round_trip); }

// A bulk request is lost once its donor has answered a later one, unless threads at either end have changed
// their order. This allows for that.
constexpr Duration resend_overtaken_after(Duration round_trip) { return 1ms + 2 * round_trip; }

// Of one request to the same donors.
struct Sendings {
  unsigned count = 0;
  Instant first{};
  Instant last{};
  Instant overtaken_at = kNever;  // When a trial began that its donor passed before answering this.

  void add(Instant now) {
    if (count++ == 0) first = now;
    last = now;
  }
  // Before the next. A donor that is merely behind would be buried under even repeats.
  [[nodiscard]] Duration backoff() const { return std::min<Duration>((last - first) / 2, 250ms); }
  // One lost datagram loses a message, and a short queue drops the tail of every long one. So each repeat is
  // half as long.
  [[nodiscard]] size_t next_pages(size_t most) const {
    return std::max<size_t>(most >> std::min(count, 8U), 1);
  }
};

}  // namespace farfence::host
