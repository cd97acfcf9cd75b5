#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "channel/channel.h"
#include "host/cache/frame_account.h"
#include "host/paging/process.h"

namespace farfence::host {

// A slot of the outbox that has been used is charged to the process's cgroup, until this frees its memory.
class OutboxMemory {
 public:
  // `free` is a stack, from which a slot has just been lent.
  void note_lending(std::span<const uint32_t> free) { bare_ = std::min(bare_, free.size()); }

  // Returns how many slots still take memory.
  uint64_t trim(std::span<const uint32_t> free, uint64_t capacity, Surroundings& surroundings) {
    // An earlier daemon may have used any slot.
    const uint64_t most = std::exchange(is_known_, true) ? capacity : 0;
    const size_t wanted = std::min(free.size(), minus_or_zero(channel::kOutboxSlots, most));
    if (wanted > bare_) free_memory(free.first(wanted).subspan(std::exchange(bare_, wanted)), surroundings);
    return channel::kOutboxSlots - bare_;
  }

 private:
  static void free_memory(std::span<const uint32_t> unsorted, Surroundings& surroundings) {
    std::vector slots(unsorted.begin(), unsorted.end());
    std::ranges::sort(slots);
    for (uint32_t first = 0, end = 1; end <= slots.size(); ++end) {
      if (end < slots.size() && slots[end] == slots[end - 1] + 1) continue;
      surroundings.free_outbox_memory(slots[first], end - first);
      first = end;
    }
  }

  size_t bare_ = 0;  // So many at the bottom of the stack take none.
  bool is_known_ = false;
};

}  // namespace farfence::host
