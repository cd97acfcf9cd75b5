// A thread may need a page while an order is taking it away. Only the process can put a moved page back, and
// its evictor may be waiting in the kernel, or for a core. So the daemon asks a further thread, the returner,
// which otherwise sleeps. That puts moved pages back, and carries out waiting orders of clean pages.
//
// No page's fate rests on a wish. If it goes unheard, the fault is served once the order is done.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace farfence::channel {

// An order that moves just so many pages can have a quicker test.
inline constexpr uint32_t kBlockPages = 512;

template <uint32_t Slots>
struct Wanted {
  [[nodiscard]] bool has(uint32_t slot) const { return (slots[slot / 64] & bit_of(slot)) != 0; }
  void add(uint32_t slot) { slots[slot / 64] |= bit_of(slot); }
  void remove(uint32_t slot) {
    if (has(slot)) slots[slot / 64] &= ~bit_of(slot);
  }

  alignas(64) std::atomic<uint32_t> bell;  // Raised by the daemon, after a wish. A futex.
  std::atomic<int> returner;               // By the process: that thread's id, while it lives.
  // By the daemon: the run is of the batch class, so a test for holders may hold its other faults up.
  std::atomic<bool> may_test_blocks;
  // By the daemon: a service that is missing may need the evictor's core, so long runs are dropped in pieces.
  std::atomic<bool> drops_in_pieces;
  // A bit for each slot of the outbox. By the daemon: the page that is moving to it is wanted back.
  alignas(64) std::array<std::atomic<uint64_t>, Slots / 64> slots;

 private:
  static constexpr uint64_t bit_of(uint32_t slot) { return uint64_t{1} << (slot % 64); }
};

}  // namespace farfence::channel
