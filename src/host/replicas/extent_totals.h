#pragma once

#include <map>

#include "host/replicas/copy.h"

namespace farfence::host {

struct ExtentTotals {
  bool operator==(const ExtentTotals&) const = default;

  uint64_t committed = 0;
  uint64_t single_copy = 0;    // Committed, and not safe.
  uint64_t sourceless = 0;     // Those of them with no complete copy up. Any absent donor may have a stray.
  uint64_t unchecked = 0;      // With such a copy on a donor that is up.
  uint64_t missing_third = 0;  // Should have three complete copies, and have fewer.
  std::map<DonorIndex, uint64_t> sole_copies;  // Those that are known to depend on this donor.
  std::map<DonorSet, uint64_t> by_donors;
  // By the donors whose copies are complete and checked. No other is known to hold the extent's pages.
  std::map<DonorSet, uint64_t> by_holders;
};

}  // namespace farfence::host
