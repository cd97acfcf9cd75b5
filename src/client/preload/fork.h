// Fork
//
// 0. fork_look, until no repair or move is awaited. Meanwhile nothing is held that other threads need.
// 1. fork_begin: the daemon stops orders and commits a snapshot, or refuses, and fork fails with ENOMEM.
// 2. The parent holds all writes and orders, which every later daemon honours. fork_confirm says that the
//    snapshot still stands, or else the fork begins again.
// 3. The real fork, the only time at which children inherit the arena. The kernel hands the child's
//    userfaultfds to the daemon alone, which serves the child's faults from its first instruction.
// 4. The child starts its evictor, which adopts the snapshot and so gets them. The parent waits.
// 5. Any daemon could now take the child over. The parent ends its hold, and both call fork_end.
//
// If the daemon dies in 3 or 4, or calls the fork off, the snapshot is gone. But under the hold no page of
// the parent's becomes dirty, and no dirty one leaves. So the child has all the dirty pages as they were at
// the fork, and the others have not changed since. The parent asks for another snapshot, and the child takes
// the others from that: see inheritance.h. All this happens inside the system call as libc sees it, so the
// child has run none of the program's code. If a donor has failed too, that snapshot takes the copies that
// are up, and the child alone waits for the repair.
//
// If the program supervises its own system calls, step 3 may wait for a thread that writes. So writes pass
// the hold while the daemon has the first snapshot, and knows that the kernel has yet to fork. If
// step 4 then takes a second, the hold ends early, and the fork can no longer be resumed.
//
// The real fork is never repeated. A child that cannot be served is killed, and fork returns its pid.
//
// A fork that is not served could fall in another's step 3, so the filter traps or refuses every one.
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

// Nothing unless the daemon's socket is out of this process's sight.
std::optional<Message> why_socket_is_hidden(const char* socket);

// Calls libc's own fork. By the time of the system call, libc and the program's allocator
// have taken every lock of malloc. So step 0 comes first, and again if that call finds that a donor has
// failed, or that another thread has begun a long call.
int fork_through_libc(Attachment& attachment, int (*libcs_fork)());

// The program is about to install a seccomp filter with a listener.
void note_own_supervisor();

// For fork and clone.
std::optional<long> handle_fork(Attachment& attachment, SystemCall& call);

}  // namespace farfence::client
