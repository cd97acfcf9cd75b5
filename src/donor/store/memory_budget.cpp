#include "donor/store/memory_budget.h"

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

uint64_t MemoryBudget::free_bytes() const {
  uint64_t free = UINT64_MAX;
  for (const auto& [bound, limit] : levels_) {
    if (limit != UINT64_MAX)
      free = std::min(free, limit - std::min(limit, bound.unreclaimable_bytes() + kLeftFreeBytes));
  }
  return free;
}

}  // namespace farfence::donor
