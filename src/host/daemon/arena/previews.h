#pragma once

#include <cstring>

#include "channel/channel.h"

namespace farfence::host {

// The daemon's side of channel::Previews. `contents` are those of an absent page, about to be installed.
inline void give_previews(channel::Previews& previews, Page page, const std::byte* contents) {
  using Slot = channel::Previews::Slot;
  for (size_t index = 0; index < channel::kPreviewSlots; ++index) {
    std::atomic<Slot>& shared = previews.slots[index];
    Slot slot = shared.load(std::memory_order_relaxed);
    if (slot.state != page + 1 || size_t{slot.offset} + slot.bytes > kPageBytes) continue;
    if (!shared.compare_exchange_strong(slot, {Slot::kCopying})) continue;
    std::memcpy(previews.bytes[index].data(), contents + slot.offset, slot.bytes);
    if (Slot copying{Slot::kCopying}; !shared.compare_exchange_strong(copying, {Slot::kCopied}))
      shared = Slot{};
  }
}

}  // namespace farfence::host
