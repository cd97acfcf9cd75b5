#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/geometry.h"
#include "base/time.h"

namespace farfence::host {

// Decides who reads a partition's log.
//
// One miss takes the policy several microseconds, nearly all of them waits for memory, and a batch takes
// little more. So while misses are frequent and lead to no read-ahead, workers leave the log to upkeep, which
// needs the policy for eviction anyway. Otherwise a worker reads it as soon as its requests have left.
class LogDuty {
 public:
  // ---- For any thread. Counts of misses are the partition's total.

  // Notes the pages that were just missed.
  [[nodiscard]] bool is_upkeeps(std::span<const Page> missed) {
    bool scattered = true;
    for (const Page page : missed) {
      const uint32_t block = page / kBlockPages;
      std::atomic<uint16_t>& recent = recent_blocks_[block % recent_blocks_.size()];
      const auto mark = static_cast<uint16_t>(block / recent_blocks_.size());
      scattered &= recent.exchange(mark, std::memory_order_relaxed) != mark;
    }
    return scattered && upkeeps_.load(std::memory_order_relaxed);
  }
  // True for one caller, once eviction is due.
  [[nodiscard]] bool take_call_for_upkeep(uint64_t misses) {
    return misses >= call_at_.load(std::memory_order_relaxed) && call_at_.exchange(UINT64_MAX) != UINT64_MAX;
  }

  // ---- Under the lock.

  void on_read_ahead(uint64_t misses) {
    constexpr uint64_t kMissesUntilForgotten = 64;
    reads_ahead_until_ = misses + kMissesUntilForgotten;
    upkeeps_.store(false, std::memory_order_relaxed);
  }
  // At the end of each turn of upkeep. Returns when the next is due.
  Instant review(uint64_t misses, uint64_t misses_until_eviction, Instant now) {
    constexpr Duration kPeriod = 25ms;  // The controller hears of a miss within this.
    constexpr uint64_t kWorthATurn = 4;
    if (now >= period_ends_) {
      frequent_ = misses - std::exchange(misses_before_period_, misses) >= kWorthATurn;
      period_ends_ = now + kPeriod;
    }
    const bool upkeeps = frequent_ && misses >= reads_ahead_until_;
    call_at_.store(misses + misses_until_eviction, std::memory_order_relaxed);
    upkeeps_.store(upkeeps, std::memory_order_relaxed);
    return upkeeps ? period_ends_ : kNever;
  }

 private:
  static constexpr uint32_t kBlockPages = 8;  // A second miss in one may be the start of a run.

  alignas(64) std::array<std::atomic<uint16_t>, 16> recent_blocks_{};
  std::atomic<uint64_t> call_at_ = UINT64_MAX;
  std::atomic<bool> upkeeps_ = false;

  alignas(64) uint64_t reads_ahead_until_ = 0;
  uint64_t misses_before_period_ = 0;
  Instant period_ends_{};
  bool frequent_ = false;
};

}  // namespace farfence::host
