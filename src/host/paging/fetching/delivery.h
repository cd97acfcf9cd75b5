#pragma once

#include <absl/container/inlined_vector.h>

#include "crypto/page_seal.h"
#include "host/paging/process.h"
#include "host/paging/run_waits.h"
#include "wire/messages.h"

namespace farfence::host {

// Pages that a worker has claimed, and maps outside the lock.
struct Delivery {
  struct Item {
    Page page = 0;
    wire::Version version = 0;
    const std::byte* contents = nullptr;
    Seal seal{};  // If it has a version.
    bool writable = false;
    bool awaited = false;
    // An outdated one is not to be mapped.
    enum class Fate : uint8_t { mapped, was_present, refused, outdated } fate = Fate::refused;
  };

  // Sets each item's fate.
  void map_into(AddressSpace& space);
  // Those who wait for the pages that it did not map. The table must have their fates by then.
  void wake_the_rest(AddressSpace& space) const;

  absl::InlinedVector<Item, 4 * wire::kMaxPagesPerMessage> items;
  ReplyTimes reply_times;
};

}  // namespace farfence::host
