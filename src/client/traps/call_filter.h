// The seccomp filter that catches the system calls on far memory that bypass the C library. The daemon would
// not learn of such a call, and stale pages could come back. In a run, trapped_calls.h serves them.
//
// A filter cannot be removed, and binds every thread, and every program that the process becomes or starts.
#pragma once

#include "client/os/failure.h"

namespace farfence::client {

// In si_errno, to tell this filter's SIGSYS from that of a filter of the program's own.
inline constexpr int kTrapTag = 0xfa12;

// For a process of a run, all of whose programs get the handler. Does nothing if it has that filter.
MaybeFailure filter_run();

// For a program that attaches by itself. It traps nothing: the calls that a run would serve fail.
MaybeFailure filter_library();

// These ask the filters themselves, since the environment can come without them, and they without it.
bool has_run_filter();
bool has_library_filter();

}  // namespace farfence::client
