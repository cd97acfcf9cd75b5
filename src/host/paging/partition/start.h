#pragma once

#include <span>

#include "host/paging/partition/core.h"

namespace farfence::host {

// Enters what is mapped or in the outbox already: after a fork, or when a daemon takes over from another.
// Under the lock.
void start_partition(PartitionCore& core, std::span<const ResidentRun> resident, bool taking_over,
                     Instant now);

}  // namespace farfence::host
