// The library without `farfence run`. Like an allocator, it sees none of the program's system calls: a filter
// only makes those fail that would change far memory behind its back. No child of fork has that memory.
#pragma once

#include "client/evictor/daemon_socket.h"

namespace farfence::client {

// Before any thread takes ProcessState::attaching, which a child of fork must not find held.
MaybeFailure have_children_start_unattached();

// Under that mutex.
MaybeFailure attach_standalone(const Invitation& invitation);

}  // namespace farfence::client
