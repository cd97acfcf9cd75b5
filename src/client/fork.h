// Fork
//
// 1. fork_begin: the daemon stops orders and commits a snapshot, or refuses, and fork fails with ENOMEM.
// 2. The real fork, the only time at which children inherit the arena. The kernel hands the child's
//    userfaultfd to the daemon alone, which serves the child's faults from its first instruction.
// 3. The child starts its evictor, which adopts the snapshot and so gets that descriptor. The parent waits.
// 4. fork_end.
//
// If the daemon dies between 2 and 3 the descriptor closes, and the child's absent pages read as zeros. All
// this happens inside the system call as libc sees it, so such a child has run none of the program's code: it
// exits, and the parent forks again once a daemon is back.
//
// A fork that is not served has no far memory, unless it falls in another's step 2: then its child's absent
// pages are poisoned (traps/fork_gate.h), and the daemon kills it. So a fork that cannot be served is
// refused, wherever the filter can tell that it is this process's.
#pragma once

#include "client/attachment.h"

namespace farfence::client {

// For fork and clone.
std::optional<long> handle_fork(Attachment& attachment, SystemCall& call);

}  // namespace farfence::client
