// One donor, as many hosts use it.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

inline constexpr std::array<const char*, 3> kOneDonorParts = {"reads", "bulk", "restart"};

struct OneDonor {
  uint64_t bytes = 4 * kGiB;
  unsigned callers = 0;
  std::vector<double> rates = {10e3, 50e3, 100e3, 200e3, 300e3, 400e3, 600e3, 800e3};
  std::vector<std::string> parts{kOneDonorParts.begin(), kOneDonorParts.end()};

  // Sixteen callers, or one for each of the hosts' CPUs if those are fewer.
  static OneDonor for_this_machine();
};

Results run_one_donor(const Setup& setup, const OneDonor& options);

}  // namespace farfence::bench
