// What one large process with many threads gets.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

struct Misses {
  uint64_t bytes = 2 * kGiB;  // A sixteenth is cached.
  std::vector<unsigned> threads = {16, 256, 1000};
  std::vector<double> writes = {0, 0.3};
  double zipf = 0;
};

// Misses a second, for each number of threads with each share of writes.
Results run_misses(const Setup& setup, const Misses& misses);

// A thread's longest access while another forks, or unmaps `bytes`.
Results run_stalls(Setup setup, uint64_t bytes);

// A service's longest waits for pages that are leaving, while other programs keep every core busy.
Results run_leaving(Setup setup, uint64_t bytes);

}  // namespace farfence::bench
