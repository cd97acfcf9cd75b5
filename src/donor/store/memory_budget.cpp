#include "donor/store/memory_budget.h"

#include <algorithm>

namespace farfence::donor {

namespace {

constexpr uint64_t kDaemonBytes = 32 << 20;  // Its heap, stacks and socket buffers.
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

Result<MemoryBudget> MemoryBudget::open(const std::vector<MemoryBound>& bounds) {
  MemoryBudget budget;
  for (const MemoryBound& bound : bounds) {
    auto ledger = Ledger::open(bound.path);
    FARFENCE_TRY(ledger);
    budget.levels_.push_back({bound, std::move(*ledger), bound.bytes()});
  }
  return budget;
}

MemoryBudget::Allowance MemoryBudget::refresh() {
  Allowance allowance{.alone_bytes = UINT64_MAX};
  for (Level& level : levels_) {
    level.limit_bytes = level.bound.bytes();
    if (level.limit_bytes == UINT64_MAX) continue;
    allowance.alone_bytes = std::min(allowance.alone_bytes, store_within(level.limit_bytes));
    const uint64_t all_claims = claimed_bytes_ + level.ledger.others_bytes();
    if (all_claims <= level.limit_bytes) continue;
    const double part = static_cast<double>(claimed_bytes_) / static_cast<double>(all_claims);
    const auto part_bytes = static_cast<uint64_t>(part * static_cast<double>(level.limit_bytes));
    allowance.usable_bytes = std::min(allowance.usable_bytes, store_within(part_bytes));
  }
  return allowance;
}

uint64_t MemoryBudget::claim(uint64_t wanted) {
  claimed_bytes_ = memory_for_store(wanted);
  uint64_t room = UINT64_MAX;
  for (const Level& level : levels_) {
    level.ledger.post(claimed_bytes_);
    if (level.limit_bytes == UINT64_MAX) continue;
    room = std::min(room, level.limit_bytes - std::min(level.limit_bytes, level.ledger.others_bytes()));
  }
  return store_within(room);
}

}  // namespace farfence::donor
