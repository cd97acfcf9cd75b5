// A daemon that takes over serves first, and rebuilds a partition's tables meanwhile, an extent at a time:
// docs/architecture.md, "Restart". Calls and repair need the whole tables, so they wait for the end. New
// room waits for every partition's: see Charge.
#pragma once

#include "host/paging/partition/core.h"

namespace farfence::host {

// Enters a page that is mapped already. Under the lock.
void adopt(PartitionCore& core, Page page, bool dirty, bool zeros);
// The same for what an earlier daemon left mapped. Pages that are not far are passed over.
void adopt_left(PartitionCore& core, Page page, bool unprotected, bool zeros);

// The rest take the lock themselves. The first two can block, as any call on the address space can.

// Recovers the extents of these faults. Where that fails, the thread is woken to fault again.
void recover_extents_of(PartitionCore& core, FaultList& faults);
// Recovers the next few. False if the process could not be examined.
bool recover_more_extents(PartitionCore& core);
// Enters the next few extents' copies, whether or not they are recovered. False once all are entered.
bool restore_more_copies(PartitionCore& core);

}  // namespace farfence::host
