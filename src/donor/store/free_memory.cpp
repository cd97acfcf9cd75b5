#include "donor/store/free_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/mapping.h"

namespace farfence::donor {

namespace {

constexpr uint64_t kDaemonBytes = 32 << 20;  // Its heap and stacks, and the queues of a small donor.
// In small pages, the kernel's page tables and index of the file take 0.2% each.
constexpr uint64_t kStoreBytesForEachOfKernel = 250;
// What it knows of a slot takes 3 KiB, or twice that with all 16 records, but only once the slot is used.
constexpr uint64_t kStoreBytesForEachOfCatalog = 500;
constexpr uint64_t kMostSlack = 1 << 30;
constexpr uint64_t kNoLimit = uint64_t{1} << 62;  // Version 1 of cgroups has a larger number for none.

// What the daemon may yet take for itself. More hosts fill a larger donor's queues and sockets further.
uint64_t working_room(uint64_t store_bytes) {
  constexpr uint64_t kMostQueued = 1 << 30;
  return store_bytes / kStoreBytesForEachOfCatalog + std::min(store_bytes / 64, kMostQueued);
}

}  // namespace

uint64_t memory_for_store(uint64_t store_bytes) {
  return store_bytes + store_bytes / kStoreBytesForEachOfKernel + working_room(store_bytes) + kDaemonBytes;
}

FreeMemory free_memory_within(const std::vector<MemoryBound>& bounds) {
  FreeMemory free;
  for (const MemoryBound& bound : bounds) {
    const uint64_t limit = bound.bytes();
    if (limit == UINT64_MAX) continue;
    const bool is_machine =
        bound.kind == MemoryBound::Kind::machine || bound.kind == MemoryBound::Kind::numa_nodes;
    const uint64_t slack =
        is_machine ? std::min(limit / 32, kMostSlack) : kDaemonBytes / 2 + working_room(limit);
    const uint64_t bytes = limit - std::min(limit, bound.unreclaimable_bytes() + slack);
    free.bytes = std::min(free.bytes, bytes);
    free.in_cgroup |= !is_machine && limit < kNoLimit;
  }
  return free;
}

// Linux refuses a huge page that a cgroup has no room for, where a small one would get something killed.
bool cgroups_refuse(uint64_t bytes) {
  const Mapping trial = Mapping::zeroed(bytes + kDaemonBytes / 2 + 2 * kHugePageBytes);
  madvise(trial.bytes().data(), trial.bytes().size(), MADV_HUGEPAGE);
  auto rest = trial.bytes().subspan(-reinterpret_cast<uintptr_t>(trial.bytes().data()) % kHugePageBytes);
  for (; rest.size() >= kHugePageBytes; rest = rest.subspan(kHugePageBytes)) {
    rest.front() = std::byte{1};
    if (madvise(rest.data(), kHugePageBytes, kMadvCollapse) != 0) return errno == EBUSY;
  }
  return false;
}

}  // namespace farfence::donor
