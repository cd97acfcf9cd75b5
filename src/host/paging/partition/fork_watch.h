#pragma once

#include "host/paging/partition/core.h"

namespace farfence::host {

// A process can be stopped between its go-ahead and the fork. The snapshot is called off if that would feed
// starving threads, or if the clones need attention, which nothing gives them. The process asks again.
// Under the lock. Returns when to call again.
Instant review_fork(PartitionCore& core, Instant now);

}  // namespace farfence::host
