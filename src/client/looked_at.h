// The far pages that looks are reading, which must stay mapped and readable. A look reads them directly, and
// could not survive a fault.
//
// A look lists a page, and then checks that nothing is about to take it away. Whoever would take one away
// first says so, and then waits here. So one of the two sees the other.
//
//   Who                       Says so by
//   The evictor               The daemon's order, until that is settled
//   A memory call             Holding all access, or clearing the page's `writable` bit
//   The process's own drops   Its turn, and then the list of drops
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace farfence::client {

// One for each look that may run at once.
struct alignas(64) LookedAt {
  static constexpr size_t kMostPages = 512;

  std::atomic<uint32_t> turns;  // Odd during a look.
  void* buffers;                // Its looks' own.
  alignas(64) std::atomic<uint32_t> count;
  std::array<std::atomic<uintptr_t>, kMostPages> pages;  // Their addresses.
};

// A child of fork finds it zeroed.
struct LookTable {
  std::atomic<uint32_t> used;  // The rest have had no look yet.
  std::array<LookedAt, 32> looks;
};

// Each returns at once in a process that never looks ahead. A look takes microseconds, unless its thread is
// preempted or stopped.
void await_looks_at(uintptr_t address, size_t bytes);
[[nodiscard]] bool looks_soon_leave(uintptr_t address, size_t bytes);
void await_present_looks();

}  // namespace farfence::client
