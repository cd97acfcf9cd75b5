#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// Decides when to send one donor a heartbeat, and when to call it silent. Silence takes several unanswered
// heartbeats as well as time, so that a host that was itself paused blames nobody. Both stretch once an
// answer has come late, since a donor that is short of time would otherwise be asked more, and given up too
// soon.
class Pulse {
 public:
  [[nodiscard]] Instant due() const { return due_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // Without queues. It rises slowly, in case the path has changed.
  [[nodiscard]] Duration least_round_trip() const { return least_round_trip_.value_or(round_trip_); }
  // When the last heartbeat that was answered left.
  [[nodiscard]] Instant confirmed_at() const { return confirmed_at_; }
  [[nodiscard]] Instant unanswered_since() const { return unanswered_since_; }
  [[nodiscard]] bool awaits_answer() const { return unanswered_ != 0; }
  [[nodiscard]] Duration waited(Instant now) const {
    return awaits_answer() ? now - unanswered_since_ : Duration{};
  }

  [[nodiscard]] bool silent(Instant now) const {
    return left_ || (unanswered_ > kMissesForSilence &&
                     now - unanswered_since_ > kLeastSilence + allowance(now) + 8 * round_trip_);
  }

  void hurry(Instant now) {
    if (unanswered_ == 0) due_ = std::min(due_, std::max(now, confirmed_at_ + kLeastInterval));
  }

  // For a donor that has long been silent, and is seldom asked. Whether it has also ignored a quick series of
  // heartbeats since then. Brings the next one forward if not.
  bool stays_silent(Instant since, Instant now) {
    const auto asked = std::ranges::count_if(in_flight_, [&](const Sent& sent) { return sent.at >= since; });
    if (asked > kMissesForSilence && now - since > kTimeToReturn + 8 * round_trip_) return true;
    due_ = std::min(due_, in_flight_.empty() ? now : in_flight_.back().at + kRetry + round_trip_);
    return false;
  }

  void on_sent(uint64_t id, Instant now) {
    if (unanswered_++ == 0) unanswered_since_ = now;
    if (in_flight_.size() == kRemembered) in_flight_.pop_front();
    in_flight_.push_back({id, now});
    const Duration backoff = std::min<Duration>((now - unanswered_since_) / 8, kLongestRetry);
    due_ = now + std::max(kRetry + allowance(now) / (kMissesForSilence + 1) + round_trip_, backoff);
  }

  // It has said that it is stopping. Only the answer to a later heartbeat says otherwise.
  void on_farewell(Instant now) {
    left_ = true;
    in_flight_.clear();
    due_ = now;
  }

  // False for an answer that is older than one already taken.
  bool on_answer(uint64_t id, Instant now, Duration rest) {
    const auto sent = std::ranges::find(in_flight_, id, &Sent::id);
    if (sent == in_flight_.end()) return false;
    if (sent->at >= answered_at_) measure(now - sent->at, now);
    answered_at_ = now;
    confirmed_at_ = sent->at;
    in_flight_.erase(in_flight_.begin(), sent + 1);
    unanswered_ = 0;
    left_ = false;
    due_ = now + (last_was_slow_ ? kRetry : rest);
    return true;
  }

 private:
  static constexpr unsigned kMissesForSilence = 5;
  static constexpr Duration kLeastSilence = 60ms;
  static constexpr Duration kTimeToReturn = 200ms;  // A donor that has restarted must first open a session.
  static constexpr Duration kLeastInterval = 1ms;
  static constexpr Duration kRetry = 10ms;
  static constexpr Duration kLongestRetry = 500ms;
  static constexpr Duration kMostAllowance = 400ms;
  static constexpr Duration kAllowanceLasts = 10s;
  static constexpr size_t kRemembered = 64;

  struct Sent {
    uint64_t id;
    Instant at;
  };

  [[nodiscard]] Duration allowance(Instant now) const {
    return now < allowed_until_ ? allowance_ : Duration{};
  }

  // An outage that no allowance would have covered earns none, or the donor's next failure would be seen
  // late.
  void allow_for(Duration sample, Instant now) {
    const Duration wanted = std::min(2 * sample, kMostAllowance);
    if (sample > kLeastSilence + kMostAllowance || 2 * wanted < allowance(now)) return;
    allowance_ = std::max(wanted, allowance(now));
    allowed_until_ = now + kAllowanceLasts;
  }

  // Every timeout grows with the round trip, so a pause must not pass for a slow link. The heartbeats that
  // queued up in it make one sample. That counts only if the next, which follows soon, is slow too.
  void measure(Duration sample, Instant now) {
    allow_for(sample, now);
    least_round_trip_ = std::min(sample, least_round_trip_.value_or(sample) * 129 / 128);
    const Duration credible = 4 * round_trip_ + 1ms;
    const bool previous_was_slow = std::exchange(last_was_slow_, sample > credible);
    if (previous_was_slow || !last_was_slow_) round_trip_ += (std::min(sample, credible) - round_trip_) / 4;
  }

  std::deque<Sent> in_flight_;
  unsigned unanswered_ = 0;
  Instant unanswered_since_{};
  Instant confirmed_at_{};
  Instant answered_at_{};
  Instant due_{};
  Duration round_trip_ = 100us;
  Duration allowance_{};
  Instant allowed_until_{};
  std::optional<Duration> least_round_trip_;
  bool last_was_slow_ = false;
  bool left_ = false;
};

}  // namespace farfence::host
