#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <mutex>

#include "host/state/records.h"

namespace farfence::host {

class Relatives;

// Which processes of a run have an extent in common. The next daemon builds this again from their records.
struct Shares {
  struct Share {
    absl::InlinedVector<Relatives*, 2> members;  // Status counts its room for the first.
    // Complete copies that the others may clone, and whose they are.
    std::vector<CopyRef> offers;
    const Relatives* offered_by = nullptr;
    // Who is having a new copy filled, and until when the others wait for that.
    const Relatives* leader = nullptr;
    Instant led_until{};
  };

  std::mutex mutex;                                             // Taken last.
  absl::flat_hash_map<uint64_t, size_t> family_sizes;           // By PartitionRecord::ticket.
  absl::flat_hash_map<std::pair<Extent, uint64_t>, Share> all;  // See ExtentRecord::shared_since.
};

}  // namespace farfence::host
