#include "donor/store/free_memory.h"

#include <algorithm>

namespace farfence::donor {

namespace {

constexpr uint64_t kDaemonBytes = 32 << 20;  // Its heap, stacks and socket buffers.
// In small pages, the kernel's page tables and index of the file take 0.2% each.
constexpr uint64_t kStoreBytesForEachExtra = 200;
constexpr uint64_t kMostSlack = 1 << 30;
constexpr uint64_t kNoLimit = uint64_t{1} << 62;  // Version 1 of cgroups has a larger number for none.

}  // namespace

uint64_t memory_for_store(uint64_t store_bytes) {
  return store_bytes + store_bytes / kStoreBytesForEachExtra + kDaemonBytes;
}

FreeMemory free_memory_within(const std::vector<MemoryBound>& bounds) {
  FreeMemory free;
  for (const MemoryBound& bound : bounds) {
    const uint64_t limit = bound.bytes();
    if (limit == UINT64_MAX) continue;
    const bool is_machine = bound.kind == MemoryBound::Kind::machine;
    const uint64_t slack = is_machine ? std::min(limit / 32, kMostSlack) : kDaemonBytes / 2;
    const uint64_t bytes = limit - std::min(limit, bound.unreclaimable_bytes() + slack);
    free.bytes = std::min(free.bytes, bytes);
    free.in_cgroup |= !is_machine && limit < kNoLimit;
  }
  return free;
}

}  // namespace farfence::donor
