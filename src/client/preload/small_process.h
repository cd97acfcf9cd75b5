// A small process has the detours, but no filter, thread or arena. So it starts as fast as natively, and can
// start whatever Linux would. It stays small only while this library sees all that it does, and nothing that
// it does would stand in the way of attaching later. early_memory.h bounds its memory.
#pragma once

#include "client/os/libc_detours.h"

namespace farfence::client {

// At the start of a program. None may if any of its code but libc's may make a system call.
bool may_start_small();
// Whether the code that the loader maps, if any, may make one. For each mmap of the loader's.
bool may_make_unseen_calls(const SystemCall& call);

// Threads, rings, new code and sandboxes need the filter first, or would keep it or the daemon out.
bool must_attach_before(const SystemCall& call);

}  // namespace farfence::client
