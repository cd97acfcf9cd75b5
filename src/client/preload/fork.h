// Fork
//
// 0. fork_look, until no repair is awaited. Meanwhile nothing is held that other threads need.
// 1. fork_begin: the daemon stops orders and commits a snapshot, or refuses, and fork fails with ENOMEM.
// 2. The real fork, the only time at which children inherit the arena. The kernel hands the child's
//    userfaultfd to the daemon alone, which serves the child's faults from its first instruction.
// 3. The child starts its evictor, which adopts the snapshot and so gets that descriptor. The parent waits.
// 4. fork_end.
//
// If the daemon dies between 2 and 3 the descriptor closes, and the child's absent pages read as zeros. All
// this happens inside the system call as libc sees it, so such a child has run none of the program's code: it
// exits, and the parent forks again once a daemon is back. Other threads can notice that exit, so no child is
// made that is known to be doomed, and a daemon that is asked to stop first lets such forks end.
//
// A fork that is not served could fall in another's step 2, so the filter traps or refuses every one.
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

// Step 0. Returns false if the fork must fail.
bool await_repairs(Attachment& attachment);

// For fork and clone.
std::optional<long> handle_fork(Attachment& attachment, SystemCall& call);

}  // namespace farfence::client
