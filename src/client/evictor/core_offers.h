#pragma once

#include <algorithm>

#include "client/os/kernel.h"

namespace farfence::client {

// An order can take milliseconds, and the kernel may queue a woken service behind it. So an evictor offers
// its core between steps. journal/services-tail.md has the figures. For one thread.
class CoreOffers {
 public:
  void offer_if_due() {
    const uint64_t before = __rdtsc();
    if (before < next_at_) return;
    sys(SYS_sched_yield);
    const uint64_t after = __rdtsc();
    next_at_ = after + ticks_until_next(after - before);
  }

  // Offers cost an evictor half of its time at most, and a fiftieth beside threads that use whole slices.
  static constexpr uint64_t ticks_until_next(uint64_t ticks_lost) {
    if (ticks_lost < kWholeSliceTicks) return std::max(ticks_lost, kLeastGapTicks);
    return kRestFactor * std::min(ticks_lost, kLongestLossTicks);
  }

 private:
  static constexpr uint64_t kLeastGapTicks = 30 * kTicksPerMicrosecond;
  static constexpr uint64_t kWholeSliceTicks = 1'000 * kTicksPerMicrosecond;
  static constexpr uint64_t kLongestLossTicks = 20'000 * kTicksPerMicrosecond;  // Longer is a stop signal.
  static constexpr uint64_t kRestFactor = 50;

  uint64_t next_at_ = 0;
};

}  // namespace farfence::client
