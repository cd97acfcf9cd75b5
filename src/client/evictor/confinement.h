// The evictor shares the program's memory, but not a sandbox that the program gives only its own threads. It
// also follows a change of ids late, and no chroot. So it shuts itself in. These run on its thread.
#pragma once

#include <linux/filter.h>

#include "client/os/failure.h"

namespace farfence::client {

// Gives up every system call that the thread does not need. The program can then no longer put a filter on
// all its threads, so it does nothing unless the thread is root.
MaybeFailure confine_this_thread();
// For the program's thread, under the host link's mutex: makes a filter that allows what the program's does,
// and what the evictor needs. It takes any pointer, and returns whether it could.
bool offer_filter(const sock_fprog* programs);
// Puts that on both threads, so that one for all threads can still follow.
void take_offered_filter();
// By either of those filters.
bool is_confined();
// For a new thread, since a child of fork inherits the last one's note.
void forget_confinement();

// Gives up all the access to files and sockets that Landlock can forbid. Returns zero if it has now or
// earlier, or if no thread of the program could give up more. Otherwise it returns a negative errno.
[[nodiscard]] long give_up_files_and_ports();

}  // namespace farfence::client
