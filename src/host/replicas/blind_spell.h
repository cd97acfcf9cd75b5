#pragma once

#include <atomic>
#include <functional>
#include <utility>

#include "wire/messages.h"

namespace farfence::host {

// Whether a donor that this host cannot learn of may hold its pages.
//
// Donors know of each other only while they run. If every one has started since the host was out of touch for
// long enough to be rescued, a donor may have joined, taken the last copies and stopped, with no witness
// left.
class BlindSpell {
 public:
  // `informed_at` outlives the daemon. `rest` is the time between heartbeats to a donor that has copies.
  BlindSpell(std::atomic<Instant>& informed_at, Duration rest, std::function<Duration()> time_asleep)
      : informed_at_(informed_at),
        time_asleep_(std::move(time_asleep)),
        too_short_for_rescue_(wire::kHostAwayAfter - rest) {}

  [[nodiscard]] bool lasts() const { return lasts_; }

  void on_answer(Duration uptime, Instant now) {
    now += time_asleep_();
    const Instant informed_at = informed_at_;
    lasts_ = informed_at != Instant() && now - uptime - informed_at >= too_short_for_rescue_;
    if (!lasts_) informed_at_ = now;
  }

  // Once every extent has two copies, no other holder matters. Partitions need a while to notice that one has
  // not, and a pause gives them none.
  void on_tick(bool all_safe, Instant now) {
    const Instant with_sleep = now + time_asleep_();
    const bool paused = with_sleep - std::exchange(ticked_at_, with_sleep) >= too_short_for_rescue_;
    if (!lasts_ || !all_safe || paused) doubted_at_ = now;
    if (now - doubted_at_ >= wire::kHostAwayAfter) end(now);
  }

  void end(Instant now) {
    if (std::exchange(lasts_, false)) informed_at_ = now + time_asleep_();
  }

 private:
  std::atomic<Instant>& informed_at_;  // This and `ticked_at_` count the machine's suspensions, as donors do.
  const std::function<Duration()> time_asleep_;
  const Duration too_short_for_rescue_;
  bool lasts_ = false;
  Instant ticked_at_{};
  Instant doubted_at_{};
};

}  // namespace farfence::host
