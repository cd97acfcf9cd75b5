#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/time.h"
#include "host/state/records.h"

namespace farfence::host {

// Times one donor at the work that paging gives it: messages of pages, there and back on its bulk port, each
// sent when the last is answered. Times are for one page, beyond an empty message's round trip.
class Laps {
 public:
  static constexpr size_t kMost = 16;  // More than a shaper lets through in a burst.

  Laps() = default;
  Laps(Instant now, Duration round_trip) : round_trip_(round_trip), due_(now) {}

  // When to send the next message.
  [[nodiscard]] Instant due() const { return due_; }
  [[nodiscard]] bool awaits_answer() const { return awaits_answer_; }
  void on_sent(Instant now) {
    awaits_answer_ = true;
    ++sent_;
    last_sent_ = now;
    due_ = now + kResendAfter + round_trip_;
  }
  void on_answer(Instant sent_at, Instant now) {
    ++answers_;
    if (sent_at < last_sent_) return;
    awaits_answer_ = false;
    due_ = now;
  }
  void add_time(Duration there_and_back, size_t pages) {
    const Duration time = std::max(there_and_back - std::min(round_trip_, kFarthest), Duration{}) /
                          std::max<int64_t>(static_cast<int64_t>(pages), 1);
    times_.insert(std::ranges::upper_bound(times_, time), time);
  }

  void forget_times() { times_.clear(); }

  [[nodiscard]] unsigned sent() const { return sent_; }
  [[nodiscard]] size_t answers() const { return answers_; }
  [[nodiscard]] size_t timed() const { return times_.size(); }
  // The time that this many answers kept within. The longest there is, if fewer were timed.
  [[nodiscard]] Duration best(size_t count) const {
    return count <= times_.size() ? times_[count - 1] : Duration::max();
  }
  // The median, so that a pause does not count as slowness.
  [[nodiscard]] Duration typical() const { return best(times_.size() / 2 + 1); }

 private:
  static constexpr Duration kResendAfter = 25ms;
  // A lasting queue can pass for distance, and would then make a slow link seem quick.
  static constexpr Duration kFarthest = 5ms;

  Duration round_trip_{};
  Instant due_{};
  Instant last_sent_{};
  bool awaits_answer_ = false;
  unsigned sent_ = 0;
  size_t answers_ = 0;
  std::vector<Duration> times_;  // Ascending.
};

// The books of one trial. fleet_trials.cpp sends and judges.
struct DonorTrial {
  // A message's id tells when it left, rounded up by a few microseconds, and whose trial it is for.
  static uint64_t id_of(DonorIndex accused, Instant now) {
    return static_cast<uint64_t>(now.time_since_epoch().count()) / kMaxDonors * kMaxDonors + accused;
  }
  static DonorIndex accused_in(uint64_t id) { return id % kMaxDonors; }
  static Instant sent_at(uint64_t id) { return Instant(Duration(id - accused_in(id) + kMaxDonors)); }

  Instant began{};
  Instant ends{};
  Laps own;
  bool out_of_memory = false;
  // Another donor, which does the same work at the same time. If the fault is this host's, it does no better.
  std::optional<DonorIndex> witness;
  Laps of_witness;
};

}  // namespace farfence::host
