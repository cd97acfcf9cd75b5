#pragma once

#include <atomic>
#include <vector>

#include "host/state/records.h"

namespace farfence::host {

// Bounds the repairs that the whole host has under way. Safe for any thread.
class RepairThrottle {
 public:
  [[nodiscard]] bool begin() {
    if (++under_way_ <= kAtOnce) return true;
    --under_way_;
    return false;
  }
  void end() { --under_way_; }
  [[nodiscard]] bool idle() const { return under_way_ == 0; }
  [[nodiscard]] bool at_bound() const { return under_way_ >= kAtOnce; }

  // A request for a sync is as large as two pages, and every host has some for a donor that has restarted.
  // So each leaves only one unanswered there, until `overdue`. False if it has one already.
  [[nodiscard]] bool begin_asking(DonorIndex donor, Instant now, Instant overdue) {
    Instant next = next_sync_[donor];
    return now >= next && next_sync_[donor].compare_exchange_strong(next, overdue);
  }
  void end_asking(DonorIndex donor) { next_sync_[donor] = Instant(); }

  void count_copy() { ++copies_repaired_; }
  [[nodiscard]] uint64_t copies_repaired() const { return copies_repaired_; }

 private:
  static constexpr unsigned kAtOnce = 16;

  std::atomic<unsigned> under_way_ = 0;
  std::atomic<uint64_t> copies_repaired_ = 0;
  std::vector<std::atomic<Instant>> next_sync_{kMaxDonors};
};

}  // namespace farfence::host
