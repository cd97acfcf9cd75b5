#pragma once

#include <span>

#include "host/paging/partition/core.h"
#include "host/paging/partition/leftovers.h"

namespace farfence::host {

// Both need the lock. The first enters what a parent has left mapped or in the outbox. The second enters only
// the pages that were on their way out, and leaves the rest to rebuild.h.
void start_partition(PartitionCore& core, std::span<const ResidentRun> resident, Instant now);
void take_partition_over(PartitionCore& core, const Leftovers& leftovers, Instant now);

}  // namespace farfence::host
