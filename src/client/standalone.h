// The library without `farfence run`. Like an allocator, it sees none of the program's system calls: a filter
// only makes those fail that would change far memory behind its back. No child of fork has that memory.
#pragma once

#include "client/memory/arena.h"

namespace farfence::client {

// Before any thread takes ProcessState::attaching, which a child of fork must not find held.
MaybeFailure have_children_start_unattached();

// Under that mutex.
MaybeFailure attach_standalone(const Invitation& invitation);

// With the library alone, the filter lets an inaccessible mapping reach into the arena from below, since a
// sanitizer in a child makes those. It covers the page below too. This comes before any page is opened again.
void stop_if_mapped_over(const Arena& arena);

}  // namespace farfence::client
