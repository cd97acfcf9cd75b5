#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// Decides when one donor should get a heartbeat, if the host can spare one, and when to call it silent.
// Silence takes several unanswered heartbeats as well as time, so that a host that was itself paused blames
// nobody. Both stretch once an answer has come late, since a donor that is short of time would otherwise be
// asked more, and given up too soon.
class Pulse {
 public:
  static constexpr Duration kRetry = 10ms;
  static constexpr Duration kLongestRetry = 500ms;  // For the first half minute.

  [[nodiscard]] Instant due() const { return std::min(due_, asked_at_); }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // Without queues. It rises slowly, in case the path has changed.
  [[nodiscard]] Duration least_round_trip() const { return least_round_trip_.value_or(round_trip_); }
  // When the last heartbeat that was answered left.
  [[nodiscard]] Instant confirmed_at() const { return confirmed_at_; }
  [[nodiscard]] Instant answered_at() const { return answered_at_; }
  // Of the last answer.
  [[nodiscard]] Duration delay() const { return answered_at_ - confirmed_at_; }
  // It answers later than any allowance covers, and has more to answer. Whatever it is sent only adds to
  // that.
  [[nodiscard]] bool is_far_behind() const {
    return delay() > kLeastSilence + kMostAllowance && !in_flight_.empty();
  }
  [[nodiscard]] Instant unanswered_since() const { return unanswered_since_; }
  [[nodiscard]] bool awaits_answer() const { return awaits_answer_; }
  [[nodiscard]] Duration waited(Instant now) const {
    return awaits_answer() ? now - unanswered_since_ : Duration{};
  }

  // Somebody has asked for the next heartbeat from then on.
  [[nodiscard]] Instant asked_at() const { return asked_at_; }
  // Somebody has asked for the answer that is awaited, or for the slow one that is to be checked.
  [[nodiscard]] bool is_wanted() const { return wanted_; }
  [[nodiscard]] Instant sent_at() const { return sent_at_; }

  // For answers that have lately come late, its own or most donors'.
  [[nodiscard]] Duration patience(Instant now) const { return std::max(allowance(now), least_allowance_); }
  [[nodiscard]] bool silent(Instant now) const {
    // Eight long round trips are more than an access may wait.
    const Duration most = std::max({kMostAllowance, patience(now), round_trip_ * 3 / 2});
    return left_ || (misses_ > kMissesForSilence &&
                     now - quiet_since_ > kLeastSilence + std::min(patience(now) + 8 * round_trip_, most));
  }

  // A late donor is asked for news less often.
  void hurry(Instant now) {
    if (awaits_answer()) {
      wanted_ = true;
    } else {
      const Duration interval = std::clamp(2 * round_trip_, kLeastInterval, kLongestInterval);
      asked_at_ = std::min(asked_at_, std::max(now, confirmed_at_ + interval));
    }
  }

  // For a donor that has long been silent, and is seldom asked.
  void ask_again() { asked_at_ = std::min(asked_at_, sent_at_ + kAskAgainAfter + round_trip_); }

  // Whether such a donor has also ignored a quick series of heartbeats since then. Asks again if not.
  bool stays_silent(Instant since, Instant now) {
    const auto asked = std::ranges::count_if(in_flight_, [&](const Sent& sent) { return sent.at >= since; });
    if (asked > kMissesForSilence && now - since > kTimeToReturn + 8 * round_trip_) return true;
    ask_again();
    return false;
  }

  // While an answer is awaited, and work waits for the donor too. It may have done so since before the
  // heartbeat.
  void press(Instant now, Instant since = kNever) {
    quiet_since_ = std::min(quiet_since_, std::max(since, sent_at_ - kRetry));
    wanted_ = pressed_again_ = true;
    if (!std::exchange(pressed_, true))
      due_ = std::min(due_, sent_at_ + std::max(retry(now), (now - quiet_since_) / 8));
  }

  // Of most donors. This one may be as far behind, though it has not been asked lately.
  void set_usual_delay(Duration delay) { least_allowance_ = std::min(delay * 3 / 2, kMostForUsualDelay); }

  // `lot` is between 0 and 1, so that hosts do not repeat together.
  void on_sent(uint64_t id, Instant now, double lot = 0) {
    if (!std::exchange(awaits_answer_, true)) unanswered_since_ = quiet_since_ = now;
    ++misses_;
    wanted_ |= std::exchange(asked_at_, kNever) <= now;
    sent_at_ = looked_at_ = now;
    if (in_flight_.size() == kRemembered) in_flight_.pop_front();
    in_flight_.push_back({id, now});
    const Duration quiet = now - quiet_since_;
    const Duration backoff = std::min(quiet / 8, std::max(kLongestRetry, quiet / 64));
    due_ = now + std::max(retry(now), std::chrono::round<Duration>(backoff * (1 - lot / 4)));
  }

  // A repeat is due, but the donor has replied to other requests since the last was. So it lives, and its
  // silence counts from then at the earliest. False once that no longer counts.
  bool take_other_reply(Instant now) {
    if (waited(now) > kLongestByOtherReplies) return false;
    quiet_since_ = std::exchange(looked_at_, now);
    misses_ = 1;
    due_ = now + retry(now);
    return true;
  }
  // The heartbeats of such a donor are repeated only as the wait doubles.
  [[nodiscard]] bool may_be_lost(Instant now) const { return now - sent_at_ >= sent_at_ - unanswered_since_; }

  // It has said that it is stopping. Only the answer to a later heartbeat says otherwise.
  void on_farewell(Instant now) {
    left_ = true;
    in_flight_.clear();
    asked_at_ = now;
  }

  // False for an answer that is older than one already taken.
  bool on_answer(uint64_t id, Instant now, Duration rest) {
    const auto sent = std::ranges::find(in_flight_, id, &Sent::id);
    if (sent == in_flight_.end()) return false;
    if (sent->at >= measured_at_) measure(now - sent->at, now);
    answered_at_ = now;
    confirmed_at_ = sent->at;
    in_flight_.erase(in_flight_.begin(), sent + 1);
    left_ = false;
    // A distant donor may have died since it gave this answer.
    if (std::exchange(pressed_again_, false) && round_trip_ > kRetry && !in_flight_.empty()) {
      unanswered_since_ = quiet_since_ = in_flight_.front().at;
      misses_ = in_flight_.size();
      return true;
    }
    awaits_answer_ = pressed_ = false;
    misses_ = 0;
    wanted_ &= last_was_slow_;
    asked_at_ = kNever;
    due_ = now + (last_was_slow_ ? kRetry : rest);
    return true;
  }

 private:
  static constexpr unsigned kMissesForSilence = 5;
  static constexpr Duration kLeastSilence = 60ms;
  static constexpr Duration kTimeToReturn = 200ms;  // A donor that has restarted must first open a session.
  static constexpr Duration kLeastInterval = 1ms;
  static constexpr Duration kLongestInterval = 100ms;
  static constexpr Duration kAskAgainAfter = 30ms;
  static constexpr Duration kLongestByOtherReplies = 1s;  // Frees and status wait for the heartbeat itself.
  static constexpr Duration kMostAllowance = 400ms;
  static constexpr Duration kMostForUsualDelay = 2s;
  static constexpr Duration kAllowanceLasts = 10s;
  static constexpr size_t kRemembered = 64;

  struct Sent {
    uint64_t id;
    Instant at;
  };

  [[nodiscard]] Duration retry(Instant now) const {
    return kRetry + patience(now) / (kMissesForSilence + 1) +
           (pressed_ ? std::min(round_trip_, kRetry) : round_trip_);
  }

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
    measured_at_ = now;
    allow_for(sample, now);
    least_round_trip_ = std::min(sample, least_round_trip_.value_or(sample) * 129 / 128);
    const Duration credible = 4 * round_trip_ + 1ms;
    const bool previous_was_slow = std::exchange(last_was_slow_, sample > credible);
    if (sample < round_trip_ / 4) round_trip_ /= 4;  // A queue has gone, and samples may be scarce.
    if (previous_was_slow || !last_was_slow_) round_trip_ += (std::min(sample, credible) - round_trip_) / 4;
  }

  std::deque<Sent> in_flight_;
  bool awaits_answer_ = false;
  bool wanted_ = false;
  bool pressed_ = false;
  bool pressed_again_ = false;  // Since the last answer.
  Instant unanswered_since_{};
  Instant quiet_since_{};  // In other replies too.
  size_t misses_ = 0;      // Since then.
  Instant sent_at_{};
  Instant looked_at_{};  // For other replies.
  Instant asked_at_{};
  Instant confirmed_at_{};
  Instant answered_at_{};
  Instant measured_at_{};
  Instant due_{};
  Duration round_trip_ = 100us;
  Duration allowance_{};
  Instant allowed_until_{};
  Duration least_allowance_{};
  std::optional<Duration> least_round_trip_;
  bool last_was_slow_ = false;
  bool left_ = false;
};

}  // namespace farfence::host
