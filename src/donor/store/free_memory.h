// How much memory a store may take before the kernel would kill something.
#pragma once

#include <vector>

#include "base/memory_limit.h"

namespace farfence::donor {

inline constexpr size_t kHugePageBytes = 2 << 20;
inline constexpr int kMadvCollapse = 25;  // Linux 6.1.

// The memory that a donor needs for a store of this size: page tables and its own come on top.
uint64_t memory_for_store(uint64_t store_bytes);

struct FreeMemory {
  uint64_t bytes = UINT64_MAX;
  // Past a cgroup's limit something is killed, and other donors in it may have seen the same room.
  bool in_cgroup = false;
};

// Beside all that is in use now, by any program, and some slack.
FreeMemory free_memory_within(const std::vector<MemoryBound>& bounds);
// For limits that cannot be read: tries to take that much, and some slack, and gives it back. It learns
// nothing where the kernel gives no huge pages.
bool cgroups_refuse(uint64_t bytes);

}  // namespace farfence::donor
