#pragma once

#include <algorithm>
#include <atomic>

#include "base/geometry.h"
#include "base/time.h"

namespace farfence::host {

// Bounds the rate at which a run's pages pass one way. Safe for any thread.
class PagingCap {
 public:
  // Zero is no cap.
  void set_rate(uint64_t bits_per_second) {
    const Duration page =
        bits_per_second == 0 ? Duration() : Duration(Duration(1s) * kPageBytes * 8 / bits_per_second);
    if (time_for_page_.exchange(page) != page) paid_at_ = Instant{};
  }
  [[nodiscard]] bool is_set() const { return time_for_page_.load() != Duration(); }

  // When the pages so far have been paid for.
  [[nodiscard]] Instant paid_at() const { return paid_at_; }

  // Returns when these pages may pass.
  Instant book(size_t pages, Instant now) {
    const Duration cost = time_for_page_.load() * static_cast<Duration::rep>(pages);
    if (cost == Duration()) return now;
    Instant before = paid_at_;
    while (!paid_at_.compare_exchange_weak(before, std::max(before, now - kBurst) + cost)) continue;
    return before;
  }
  // Books a page only if it may pass now.
  bool try_book(Instant now) {
    if (paid_at() > now) return false;
    book(1, now);
    return true;
  }

 private:
  static constexpr Duration kBurst = 20ms;

  std::atomic<Duration> time_for_page_{};
  std::atomic<Instant> paid_at_{};
};

}  // namespace farfence::host
