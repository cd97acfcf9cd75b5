// A host as its users run it: dozens of graph services that sleep between queries, and scans beside them.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

inline constexpr std::array<const char*, 3> kFullHostPhases = {"alone", "scans", "killed"};

struct FullHost {
  unsigned services = 0;
  unsigned scans = 0;
  WorkloadOptions service;
  uint64_t scan_bytes = kNeighbourScanBytes;
  std::vector<std::string> phases{kFullHostPhases.begin(), kFullHostPhases.end()};
  bool floor = true;

  // 36 services and 12 scans on 32 CPUs or more, and fewer in proportion on fewer.
  static FullHost for_this_machine();
};

Results run_full_host(Setup setup, const FullHost& host);

}  // namespace farfence::bench
