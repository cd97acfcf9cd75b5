#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/time.h"

namespace farfence::host {

// Times one donor at the work that paging gives it: messages of pages, there and back on its bulk port, each
// sent when the last is answered. It keeps the books; fleet_trials.cpp sends and judges.
class DonorTrial {
 public:
  [[nodiscard]] bool running() const { return running_; }
  // When to begin, or else when to send the next message.
  [[nodiscard]] Instant due() const { return due_; }
  [[nodiscard]] Instant began() const { return began_; }

  void begin(Instant now, Duration round_trip) {
    *this = {};
    running_ = true;
    began_ = due_ = now;
    ends_ = now + kLongest + kMessages * round_trip;
  }
  void end(Instant now, Duration rest) {
    running_ = false;
    ends_ = now;
    due_ = now + rest;
  }
  void hurry() {
    if (!running_) due_ = std::min(due_, ends_ + kLeastRest);
  }
  [[nodiscard]] bool over(Instant now) const { return times_.size() >= kMessages || now >= ends_; }

  // Returns the message's id, which is the time.
  uint64_t on_sent(Instant now, Duration round_trip) {
    ++sent_;
    last_sent_ = now;
    due_ = std::min(now + kResendAfter + round_trip, ends_);
    return now.time_since_epoch().count();
  }
  void on_answer(uint64_t id, size_t pages, bool has_memory, Duration least_round_trip, Instant now) {
    const Instant sent_at{Duration(id)};
    if (!running_ || sent_at > last_sent_ || sent_at < began_ - kLongest) return;
    const Duration time = std::max(now - sent_at - least_round_trip, Duration{}) /
                          std::max<int64_t>(static_cast<int64_t>(pages), 1);
    times_.insert(std::ranges::upper_bound(times_, time), time);
    out_of_memory_ = !has_memory;
    if (sent_at == last_sent_) due_ = now;
  }

  [[nodiscard]] unsigned sent() const { return sent_; }
  [[nodiscard]] size_t answers() const { return times_.size(); }
  // The median time for a page, beyond an empty message's. So neither a loss nor a pause counts as slowness.
  [[nodiscard]] std::optional<Duration> typical() const {
    return times_.empty() ? std::nullopt : std::optional(times_[times_.size() / 2]);
  }
  [[nodiscard]] bool out_of_memory() const { return out_of_memory_; }

 private:
  static constexpr unsigned kMessages = 16;  // More than a shaper lets through in a burst.
  static constexpr Duration kLongest = 250ms;
  static constexpr Duration kResendAfter = 25ms;
  static constexpr Duration kLeastRest = 200ms;

  bool running_ = false;
  bool out_of_memory_ = false;
  unsigned sent_ = 0;
  Instant began_{};
  Instant ends_{};
  Instant due_ = kNever;
  Instant last_sent_{};
  std::vector<Duration> times_;  // Ascending.
};

}  // namespace farfence::host
