#pragma once

#include <vector>

#include "base/memory_limit.h"
#include "donor/store/medium.h"

namespace farfence::donor {

// The memory that a donor needs in order to fill a store of this size: page tables and its own come on top.
uint64_t memory_for_store(uint64_t store_bytes);

// How far a store may grow before the kernel would kill something. For one thread at a time.
class MemoryBudget {
 public:
  // Without bounds, it allows anything.
  explicit MemoryBudget(const std::vector<MemoryBound>& bounds);

  // Reads the limits again. Returns the largest store, were nothing else under them.
  uint64_t refresh();
  // Beside all that is in use now, by any program.
  [[nodiscard]] uint64_t free_bytes() const;
  // The same for each bound, under a name that is unique on this machine.
  [[nodiscard]] std::vector<MemoryPool> pools() const;
  // How much of what was seen to be free may be taken before the next look.
  [[nodiscard]] uint64_t step_with(uint64_t free) const;

 private:
  struct Level {
    MemoryBound bound;
    uint64_t limit_bytes = 0;

    [[nodiscard]] uint64_t free_bytes() const;
  };

  std::vector<Level> levels_;
};

}  // namespace farfence::donor
