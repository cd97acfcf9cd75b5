// Jobs with fixed work that do not all fit the cache: started together, against a few at a time.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

struct Together {
  unsigned jobs = 12;  // Half of them scan, a quarter rewrite, and a quarter read at random.
  uint64_t bytes = 200 * kMiB;
  double passes = 4;
  double zipf = 0.5;
  std::string engine;  // If there is one, every job joins in it instead.
};

Results run_together(Setup setup, const Together& together);

}  // namespace farfence::bench
