#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/geometry.h"
#include "base/time.h"
#include "wire/transport.h"

namespace farfence::donor {

// Demand reads wait behind whole messages, so these are as short as paging's are beside them.
inline constexpr size_t kPagesPerPull = 8;

// On a slow link, that takes fewer pages.
inline size_t longest_pull(double link_rate) {
  constexpr Duration kLongestOnLink = 25us;
  return std::clamp<size_t>(static_cast<size_t>(link_rate * to_seconds(kLongestOnLink) / kPageBytes), 2,
                            kPagesPerPull);
}

// Spaces out messages to a rate in bytes a second.
class Pacer {
 public:
  [[nodiscard]] Instant ready_at() const { return ready_at_; }

  void spend(size_t bytes, double rate, Instant now) {
    const std::chrono::duration<double> takes(static_cast<double>(bytes) / std::max(rate, kLeastRate));
    ready_at_ = std::max(ready_at_, now - kCatchUp) + std::chrono::duration_cast<Duration>(takes);
  }

 private:
  static constexpr double kLeastRate = 1 << 20;
  static constexpr Duration kCatchUp = 100us;  // Makes up for a late wake-up, and bounds a burst.

  Instant ready_at_{};
};

// How fast, and how patiently, to pull from one other donor.
class SyncSourceLink {
 public:
  // kNever while the window is full.
  [[nodiscard]] Instant ready_at() const { return in_flight_ < window() ? pacer_.ready_at() : kNever; }

  [[nodiscard]] Duration timeout() const {
    return heard_ ? std::max(round_trip_ + 4 * deviation_, kLeastTimeout) : kFirstTimeout;
  }

  // Shared by all syncs, so that only the first of them spends the whole patience on a dead donor.
  [[nodiscard]] bool silent(Instant now) const {
    return unanswered_since_ != kNever && now - unanswered_since_ >= std::max(kPatience, 4 * timeout());
  }

  [[nodiscard]] size_t pages_per_pull() const { return std::min(pages_per_pull_, longest_pull_); }
  void set_longest_pull(size_t pages) { longest_pull_ = pages; }

  // Whether the path delivers too little for a whole group to be repaired in time, though credit is to spare.
  [[nodiscard]] bool crawls() const { return crawls_ && in_flight_ != 0; }

  // A short queue drops the tail of every long reply, so pulls are halved for as long as none is answered.
  void on_timeout(size_t pages, Instant sent_at) {
    slack_ /= 2;  // A small socket may have no room for what a late source sends at once.
    if (unanswered_since_ > sent_at) return;
    pages_per_pull_ = std::clamp<size_t>(pages / 2, 1, pages_per_pull_);
    replies_ = 0;
  }

  void on_send(size_t reply_bytes, Instant now) {
    if (++in_flight_ >= window()) full_since_ = now;
    unanswered_since_ = std::min(unanswered_since_, now);
    if (heard_) pacer_.spend(reply_bytes, credit_, now);
  }

  // The request was answered, timed out or was abandoned.
  void on_settled(size_t pages_answered, Instant now) {
    --in_flight_;
    spell_.pages += pages_answered;
    // No more than a timeout, so that a pause of this donor's own does not count.
    if (full_since_) spell_.held_up += std::min(now - *std::exchange(full_since_, std::nullopt), timeout());
    if (spell_.held_up >= kSpell || spell_.pages >= kPagesInSpell)
      crawls_ = std::exchange(spell_, {}).pages < kPagesInSpell;
  }
  // An extent with few pages is done as soon as a full one would be at a good pace.
  void on_pages_skipped(size_t pages) { spell_.pages += pages; }

  void on_reply(Duration round_trip, double credit) {
    if (!heard_) round_trip_ = least_round_trip_ = round_trip;
    deviation_ += (std::chrono::abs(round_trip - round_trip_) - deviation_) / 4;
    round_trip_ += (round_trip - round_trip_) / 8;
    least_round_trip_ = std::min(least_round_trip_, round_trip);
    credit_ = credit;
    unanswered_since_ = kNever;
    heard_ = true;
    slack_ = std::min(slack_ + kSlackForReply, kMostSlack);
    if (++replies_ % kRepliesToGrow == 0) pages_per_pull_ = std::min(pages_per_pull_ + 1, kPagesPerPull);
  }

 private:
  static constexpr Duration kFirstTimeout = 30ms;
  static constexpr Duration kLeastTimeout = 10ms;  // A busy machine keeps a thread waiting for about this.
  static constexpr Duration kPatience = 250ms;
  static constexpr unsigned kRepliesToGrow = 32;
  static constexpr Duration kMostSlack = 3ms;
  static constexpr Duration kSlackForReply = 2us;
  // Any less, and 16 GiB would take over nine minutes.
  static constexpr Duration kSpell = 1s;
  static constexpr size_t kPagesInSpell = size_t{8} * kExtentPages;

  struct Spell {
    Duration held_up{};  // By a full window.
    size_t pages = 0;
  };

  // What the credit moves in two round trips without queues, and while a busy source waits for a core.
  [[nodiscard]] uint32_t window() const {
    if (!heard_) return 2;
    const double messages =
        credit_ * to_seconds(2 * least_round_trip_ + slack_) / (kPagesPerPull * kPageBytes);
    return static_cast<uint32_t>(std::clamp(messages, 8.0, 128.0)) * kPagesPerPull / longest_pull_;
  }

  Pacer pacer_;
  bool heard_ = false;
  uint32_t in_flight_ = 0;
  size_t pages_per_pull_ = kPagesPerPull;
  size_t longest_pull_ = kPagesPerPull;
  unsigned replies_ = 0;
  double credit_ = 0;
  Duration round_trip_{};
  Duration least_round_trip_{};
  Duration deviation_{};
  Duration slack_{};
  Instant unanswered_since_ = kNever;
  std::optional<Instant> full_since_;
  Spell spell_;
  bool crawls_ = false;
};

}  // namespace farfence::donor
