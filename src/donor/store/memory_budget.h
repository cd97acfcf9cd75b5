#pragma once

#include <vector>

#include "base/memory_limit.h"
#include "donor/store/ledger.h"

namespace farfence::donor {

// The memory that a donor needs in order to fill a store of this size: page tables and its own come on top.
uint64_t memory_for_store(uint64_t store_bytes);

// How large a store may grow before the kernel would kill its donor. Donors on one machine, or in one cgroup,
// count each other's claims. For one thread at a time.
class MemoryBudget {
 public:
  // Without bounds, it allows anything.
  static Result<MemoryBudget> open(const std::vector<MemoryBound>& bounds);

  struct Allowance {
    uint64_t alone_bytes = 0;  // The largest store, were this the only donor.
    // If a limit has fallen below the donors' claims, this one's part of it. Otherwise UINT64_MAX.
    uint64_t usable_bytes = UINT64_MAX;
  };

  // Reads the limits again.
  Allowance refresh();
  // Lays claim to a store of `wanted` bytes, in place of the last claim. Returns the largest that fits.
  uint64_t claim(uint64_t wanted);

 private:
  struct Level {
    MemoryBound bound;
    Ledger ledger;
    uint64_t limit_bytes = 0;
  };

  std::vector<Level> levels_;
  uint64_t claimed_bytes_ = 0;
};

}  // namespace farfence::donor
