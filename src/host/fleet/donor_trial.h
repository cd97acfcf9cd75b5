#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "host/state/records.h"

namespace farfence::host {

// For any answer of a donor, while others are prompt. No access may wait a second, and going around takes
// time too.
inline constexpr Duration kLongestWaitForDonor = 500ms;

// Finds out whether the way to one donor's bulk port and back is fast. A *lap* is a few messages of pages
// that leave together. A queue delays them all alike, however long it is, and only a slow link draws them
// apart. So a lap is *quick* if its answers come close together, and none is too late to be of use.
//
// An overdue lap is followed by empty messages, ever further apart. An answer to one says that the rest of
// the lap is lost.
class Laps {
 public:
  static constexpr size_t kMessages = 3;
  static constexpr size_t kPagesEach = 4;

  // Of one round of a trial.
  struct Tally {
    unsigned sendings = 0;
    unsigned quick = 0;
    unsigned failed = 0;

    [[nodiscard]] unsigned laps() const { return quick + failed; }
    [[nodiscard]] bool good() const { return quick > failed; }
  };

  explicit Laps(Duration slow_page) : slow_page_(slow_page) {}

  // When to send next: a new lap, or an empty message after the one that is under way.
  [[nodiscard]] Instant due() const { return due_; }
  // Of the lap that is under way, or zero.
  [[nodiscard]] uint64_t id() const { return id_; }
  // When that one left, or never.
  [[nodiscard]] Instant left_at() const { return left_at_; }
  [[nodiscard]] Instant sent_at() const { return sent_at_; }
  void on_sent(uint64_t id, Instant now) {
    id_ = id;
    sent_at_ = now;
    left_at_ = std::min(left_at_, now);
    ++tally_.sendings;
    due_ = now + (++sendings_ < kQuickSendings ? kOverdueAfter : std::min((now - left_at_) / 2, kLongestGap));
  }
  // Sendings are counted as well as time, so that a host that was itself paused blames nobody.
  [[nodiscard]] bool goes_unanswered() const { return sendings_ >= kQuickSendings && tally_.sendings != 0; }

  // Whether a lap has ended that was quick, and met no long queue either.
  bool on_answer(size_t pages, Instant arrived) {
    if (pages != 0) {
      if (answers_++ == 0) first_answer_ = arrived;
      spread_ = arrived - first_answer_;
      if (answers_ < kMessages) return false;
    }
    const Duration time = arrived - std::exchange(left_at_, kNever);
    const bool quick = time < kLongestWaitForDonor && answers_ > 1 &&
                       spread_ < slow_page_ * static_cast<int>((answers_ - 1) * kPagesEach);
    ++(quick ? tally_.quick : tally_.failed);
    failed_in_a_row_ = quick ? 0 : failed_in_a_row_ + 1;
    id_ = answers_ = sendings_ = 0;
    due_ = {};
    return quick && time < kLongQueue;
  }

  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] unsigned failed_in_a_row() const { return failed_in_a_row_; }
  void begin_round() { tally_ = {}; }

 private:
  static constexpr Duration kOverdueAfter = 25ms;
  static constexpr Duration kLongQueue = 125ms;
  static constexpr unsigned kQuickSendings = 5;
  static constexpr Duration kLongestGap = 200ms;  // Less than a round.

  Duration slow_page_;
  Instant due_{};
  uint64_t id_ = 0;
  Instant left_at_ = kNever;
  Instant sent_at_{};
  unsigned sendings_ = 0;
  size_t answers_ = 0;
  Instant first_answer_{};
  Duration spread_{};
  Tally tally_;
  unsigned failed_in_a_row_ = 0;
};

// The books of one trial, which goes on for round after round while the donor fails. Trials sends and judges.
struct DonorTrial {
  Instant began{};
  Instant round_began{};
  Laps own;
  // Another donor, which runs laps in the same round. If the fault is this host's, it does no better.
  std::optional<DonorIndex> witness;
  Laps of_witness;
  int failures = 0;  // In rounds.
  int silences = 0;  // The latest of them, in which it answered nothing.
  int behind = 0;    // Those after which it said that requests lay unread.
  int outrun = 0;    // Those in which the witness did well, less those in which it failed too.
};

}  // namespace farfence::host
