#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "host/state/records.h"

namespace farfence::host {

// Bounds the jobs of one sort that the whole host has under way. Safe for any thread.
class JobBound {
 public:
  [[nodiscard]] bool begin() {
    if (++under_way_ <= kAtOnce) return true;
    --under_way_;
    return false;
  }
  void end() { --under_way_; }
  [[nodiscard]] bool idle() const { return under_way_ == 0; }
  [[nodiscard]] bool at_bound() const { return under_way_ >= kAtOnce; }

 private:
  static constexpr unsigned kAtOnce = 30;  // Enough that a few slow donors do not hold them all.

  std::atomic<unsigned> under_way_ = 0;
};

// Bounds the host's repairs, and what they ask of each donor. Safe for any thread.
class RepairThrottle : public JobBound {
 public:
  // Donors make these wait for repairs, so they must hold no job that a repair needs.
  JobBound thirds;

  // Whether the donor answers at once. Long lists of grants have a turn of their own.
  enum class Asking : uint8_t { prompt, queued, grants };

  // A sync or an audit is as large as two pages, and every host has some for a donor that has restarted. So
  // each leaves only one of each sort unanswered there, until `overdue`, and for longer once the donor has
  // let one lapse. False if it has one already.
  [[nodiscard]] bool begin_asking(DonorIndex donor, Asking asking, Instant now, Instant overdue) {
    Turn& turn = turn_of(donor, asking);
    Instant next = turn.next;
    if (now < next) return false;
    const Instant since = now - next < kLongestBackoff ? turn.unanswered_since.load() : now;
    if (!turn.next.compare_exchange_strong(
            next, std::max(overdue, now + std::min((now - since) / 2, kLongestBackoff))))
      return false;
    turn.unanswered_since = since;
    return true;
  }
  void end_asking(DonorIndex donor, Asking asking) { turn_of(donor, asking).next = Instant(); }

  void count_copy() { ++copies_repaired_; }
  [[nodiscard]] uint64_t copies_repaired() const { return copies_repaired_; }

 private:
  static constexpr Duration kLongestBackoff = 250ms;

  struct Turn {
    std::atomic<Instant> next{};
    std::atomic<Instant> unanswered_since{};
  };

  Turn& turn_of(DonorIndex donor, Asking asking) { return turns_[donor][static_cast<size_t>(asking)]; }

  std::atomic<uint64_t> copies_repaired_ = 0;
  std::vector<std::array<Turn, 3>> turns_{kMaxDonors};
};

}  // namespace farfence::host
