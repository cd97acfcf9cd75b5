// What grows with committed memory: mapping it, forking it, the daemon's books, and the daemon's restart.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

inline constexpr std::array<const char*, 5> kLargeParts = {"calls", "steady", "in-order", "killed", "hung"};

struct LargeProcesses {
  unsigned count = 48;
  uint64_t bytes = 100 * kGiB;                   // That each commits.
  uint64_t spacing = WorkloadOptions().spacing;  // Of the words that it writes there.
  uint64_t graph_bytes = 64 * kMiB;              // That each uses besides, during the restarts.
  double local_share = 0.25;                     // Of that graph.
  Duration hang = 5s;
  std::vector<std::string> parts{kLargeParts.begin(), kLargeParts.end()};
};

Results run_large(Setup setup, const LargeProcesses& large);

}  // namespace farfence::bench
