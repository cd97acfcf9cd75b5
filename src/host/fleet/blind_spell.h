#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <map>
#include <utility>

#include "host/state/records.h"
#include "wire/messages.h"

namespace farfence::host {

// Whether a donor that this host cannot learn of may hold its pages.
//
// Donors know of each other only while they run. If every one has started since the host was out of touch for
// long enough to be rescued, a donor may have joined, taken the last copies and stopped, with no witness
// left. That time must be short both by this host's clock, which stops with a paused virtual machine, and by
// the donor's date, which may be wrong either way.
class BlindSpell {
 public:
  // `rest` is the time between heartbeats to a donor that has copies.
  BlindSpell(HostRecord& record, Duration rest, std::function<Duration()> time_asleep)
      : informed_at_(record.informed_at),
        date_lead_(record.date_lead),
        time_asleep_(std::move(time_asleep)),
        too_short_for_rescue_(wire::kHostAwayAfter - rest) {}

  [[nodiscard]] bool lasts() const { return lasts_; }

  void on_answer(DonorIndex index, const wire::DonorInfo& donor, Instant now) {
    const Instant informed_at = informed_at_;
    const Duration elapsed = now + time_asleep_() - informed_at;
    const Duration lead =
        std::clamp<Duration>(donor.date, {}, kLatestDate) - (informed_at + elapsed).time_since_epoch();
    const Duration earlier_lead = leads_.try_emplace(index, date_lead_).first->second;
    const Duration out_of_touch = std::max(elapsed, std::chrono::abs(elapsed + lead - earlier_lead));
    lasts_ = informed_at != Instant() && out_of_touch - too_short_for_rescue_ >= donor.uptime;
    leads_in_doubt_[index] = lead;
    if (lasts_) return;
    note_informed(now);
    date_lead_ = lead;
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
  static constexpr Duration kLatestDate = std::chrono::years(200);

  // So a donor whose date is wrong raises the doubt only once.
  void note_informed(Instant now) {
    informed_at_ = now + time_asleep_();
    for (const auto& [index, lead] : std::exchange(leads_in_doubt_, {})) date_lead_ = leads_[index] = lead;
  }

  std::atomic<Instant>& informed_at_;  // This and `ticked_at_` count the machine's suspensions, as donors do.
  // How far each donor's date was then ahead of this host's clock. A newcomer is measured by the last one's.
  std::map<DonorIndex, Duration> leads_;
  std::atomic<Duration>& date_lead_;
  std::map<DonorIndex, Duration> leads_in_doubt_;
  const std::function<Duration()> time_asleep_;
  const Duration too_short_for_rescue_;
  bool lasts_ = false;
  Instant ticked_at_{};
  Instant doubted_at_{};
};

}  // namespace farfence::host
