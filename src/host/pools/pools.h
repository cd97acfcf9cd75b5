#pragma once

#include <absl/container/btree_set.h>

#include "host/pools/pool.h"

namespace farfence::host {

// A host's two pools. Their sizes follow its cores and its load, and never the number of its processes.
class Pools {
 public:
  struct Cores {
    unsigned all = 1;
    unsigned polling = 0;  // With none, nothing spins.
  };

  Pools(Cores cores, Pool::System& for_urgent, Pool::System& for_bulk);

  // A number for a new process. It comes round again after 16 million others, by when no reply is left.
  uint32_t take_number();
  void release_number(uint32_t number);
  [[nodiscard]] size_t processes();

  Pool urgent;  // Faults, hints, and the reads that a thread waits for.
  Pool bulk;    // Eviction, write-back, read-ahead, filling new memory, calls and repair.

 private:
  std::mutex mutex_;
  absl::btree_set<uint32_t> numbers_;
  uint32_t last_number_ = 0;
};

}  // namespace farfence::host
