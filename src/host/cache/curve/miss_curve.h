#pragma once

#include "host/cache/curve/curve.h"
#include "host/cache/curve/return_times.h"

namespace farfence::host {

// What has been seen of one process at its present size.
struct Evidence {
  double pages;      // Resident, and open to reuse.
  double miss_rate;  // A second.
  Survival victims;  // Pages evicted for room. Their age counts misses, in units of kMisses.
  Survival probes;   // Resident pages evicted at random. Their age is time, in units of kSeconds.

  static constexpr double kMisses = 16;
  static constexpr double kSeconds = 0.0005;
};

// Misses a second by resident pages, if the process kept its present pace.
Curve estimate_misses(const Evidence& evidence);

}  // namespace farfence::host
