#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace farfence::host {

// How long a partition's misses took, from the fault on. Few buckets, since each is a series in Prometheus
// for every run.
struct MissTimes {
  static constexpr auto kBounds = std::to_array<Duration>(
      {10us, 15us, 20us, 30us, 50us, 70us, 100us, 150us, 200us, 300us, 500us, 1ms, 3ms, 10ms, 100ms, 1s});

  void record(Duration time) {
    ++counts[std::ranges::lower_bound(kBounds, time) - kBounds.begin()];
    sum += time;
  }

  // Those up to each bound and over the one before, and last those over every bound.
  std::array<uint64_t, kBounds.size() + 1> counts{};
  Duration sum{};
};

}  // namespace farfence::host
