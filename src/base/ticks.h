#pragma once

#include <x86intrin.h>

#include "base/time.h"

namespace farfence {

// Turns ticks of the time-stamp counter into time, by the rate that it has had since this object was made.
class TickRate {
 public:
  [[nodiscard]] Duration time_of(uint64_t ticks) const {
    if (ticks == 0) return {};
    const double share = static_cast<double>(ticks) / static_cast<double>(__rdtsc() - first_tick_);
    return std::chrono::duration_cast<Duration>(share * (clock_now() - began_));
  }

 private:
  Instant began_ = clock_now();
  uint64_t first_tick_ = __rdtsc();
};

inline const TickRate kTickRate;

}  // namespace farfence
