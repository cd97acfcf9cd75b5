#include "donor/store/memory_budget.h"

#include <sys/stat.h>

#include <algorithm>

namespace farfence::donor {

namespace {

constexpr uint64_t kDaemonBytes = 32 << 20;            // Its heap, stacks and socket buffers.
constexpr uint64_t kLeftFreeBytes = kDaemonBytes / 2;  // For those to grow in.
// The kernel's page tables and index of the file take 0.2% each.
constexpr uint64_t kStoreBytesForEachExtra = 200;

uint64_t store_within(uint64_t memory_bytes) {
  return (std::max(memory_bytes, kDaemonBytes) - kDaemonBytes) / (kStoreBytesForEachExtra + 1) *
         kStoreBytesForEachExtra;
}

}  // namespace

uint64_t memory_for_store(uint64_t store_bytes) {
  return (store_bytes / kStoreBytesForEachExtra + 1) * (kStoreBytesForEachExtra + 1) + kDaemonBytes;
}

MemoryBudget::MemoryBudget(const std::vector<MemoryBound>& bounds) {
  for (const MemoryBound& bound : bounds) levels_.push_back({bound, bound.bytes()});
}

uint64_t MemoryBudget::refresh() {
  uint64_t largest = UINT64_MAX;
  for (Level& level : levels_) {
    level.limit_bytes = level.bound.bytes();
    if (level.limit_bytes != UINT64_MAX) largest = std::min(largest, store_within(level.limit_bytes));
  }
  return largest;
}

uint64_t MemoryBudget::Level::free_bytes() const {
  if (limit_bytes == UINT64_MAX) return UINT64_MAX;
  return limit_bytes - std::min(limit_bytes, bound.unreclaimable_bytes() + kLeftFreeBytes);
}

uint64_t MemoryBudget::free_bytes() const {
  uint64_t free = UINT64_MAX;
  for (const Level& level : levels_) free = std::min(free, level.free_bytes());
  return free;
}

// Other donors may have seen the same free memory, and past a cgroup's limit one is killed. There all their
// steps together fit in what is left free, however long each has stalled since its look.
uint64_t MemoryBudget::step_with(uint64_t free) const {
  constexpr uint64_t kMostTakers = 256;
  constexpr uint64_t kLeastStep = kLeftFreeBytes / kMostTakers;
  const bool in_cgroup = std::ranges::any_of(levels_, [](const Level& level) {
    return level.bound.kind != MemoryBound::Kind::machine && level.limit_bytes != UINT64_MAX;
  });
  return in_cgroup ? kLeastStep : (free / kMostTakers / kLeastStep + 1) * kLeastStep;
}

// A cgroup has another path in each container, but one inode.
std::vector<MemoryPool> MemoryBudget::pools() const {
  std::vector<MemoryPool> pools;
  for (const Level& level : levels_) {
    struct stat status{};
    if (level.limit_bytes == UINT64_MAX || stat(level.bound.path.c_str(), &status) != 0) continue;
    const bool is_machine = level.bound.kind == MemoryBound::Kind::machine;
    pools.push_back({is_machine ? "memory" : "cgroup " + std::to_string(status.st_ino), level.free_bytes()});
  }
  return pools;
}

}  // namespace farfence::donor
