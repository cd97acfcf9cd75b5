#pragma once

#include <absl/container/inlined_vector.h>

#include "host/paging/process.h"
#include "wire/messages.h"

namespace farfence::host {

// Pages that a worker has claimed, and maps outside the lock.
struct Delivery {
  struct Item {
    Page page = 0;
    wire::Version version = 0;
    const std::byte* contents = nullptr;
    bool writable = false;
    enum class Fate : uint8_t { mapped, was_present, refused } fate = Fate::refused;
  };

  // Sets each item's fate.
  void map_into(AddressSpace& space);

  absl::InlinedVector<Item, 4 * wire::kMaxPagesPerMessage> items;
};

}  // namespace farfence::host
