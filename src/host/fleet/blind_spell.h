#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <utility>

#include "host/state/records.h"
#include "wire/messages.h"

namespace farfence::host {

// Whether a donor that this host cannot learn of may hold its pages.
//
// Donors know of each other only while they run. If every one has started since the host was out of touch for
// long enough to be rescued, a donor may have joined, taken the last copies and stopped, with no witness
// left. That time must be short both by this host's clock, which stops with a paused virtual machine, and by
// the donors' dates, which may be wrong.
class BlindSpell {
 public:
  // `rest` is the time between heartbeats to a donor that has copies.
  BlindSpell(HostRecord& record, Duration rest, std::function<Duration()> time_asleep)
      : informed_at_(record.informed_at),
        informed_date_(record.informed_date),
        time_asleep_(std::move(time_asleep)),
        too_short_for_rescue_(wire::kHostAwayAfter - rest) {}

  [[nodiscard]] bool lasts() const { return lasts_; }

  void on_answer(const wire::DonorInfo& donor, Instant now) {
    latest_date_ = std::max(latest_date_, donor.date);
    const Instant informed_at = informed_at_;
    const Duration out_of_touch =
        std::max(now + time_asleep_() - informed_at, std::max(donor.date, {}) - informed_date_.load());
    lasts_ = informed_at != Instant() && out_of_touch - too_short_for_rescue_ >= donor.uptime;
    if (!lasts_) note_informed(now);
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
    if (std::exchange(lasts_, false)) note_informed(now);
  }

 private:
  // The latest date of any donor, so that one whose clock is ahead raises the doubt only once.
  void note_informed(Instant now) {
    informed_at_ = now + time_asleep_();
    informed_date_ = latest_date_;
  }

  std::atomic<Instant>& informed_at_;  // This and `ticked_at_` count the machine's suspensions, as donors do.
  std::atomic<Duration>& informed_date_;
  Duration latest_date_ = informed_date_;
  const std::function<Duration()> time_asleep_;
  const Duration too_short_for_rescue_;
  bool lasts_ = false;
  Instant ticked_at_{};
  Instant doubted_at_{};
};

}  // namespace farfence::host
