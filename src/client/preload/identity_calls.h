// The calls by which a program gives up privileges return only when the evictor has given them up too.
#pragma once

#include "client/os/libc_detours.h"

namespace farfence::client {

using CallWatcher = void (*)(const SystemCall&);

// Once, for libc's functions that change every thread's ids. `before` is shown each change of user, as a call
// of setresuid.
MaybeFailure replace_identity_functions(CallWatcher before, bool& missed_any);

// For a system call that changes the ids or capabilities of one thread.
long handle_identity_call(const SystemCall& call);

}  // namespace farfence::client
