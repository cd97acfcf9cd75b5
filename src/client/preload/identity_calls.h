// The calls by which a program gives up privileges return only when the evictor has given them up too.
#pragma once

#include "client/os/libc_detours.h"

namespace farfence::client {

// Once. libc's functions that change every thread's ids are replaced by name, since they have no detour.
void find_identity_functions();

// For a system call that changes the ids or capabilities of one thread.
long handle_identity_call(const SystemCall& call);

}  // namespace farfence::client
