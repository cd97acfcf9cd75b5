// The system calls that every program of a run has served, whether they come by a detour or by a trap. Those
// on memory go to the kernel until the process has attached.
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

// Once, on the first thread. From then on these calls, and brk, go to `handler`.
MaybeFailure divert_calls(const Attachment& attachment, CallHandler handler, std::string_view site_list);

std::optional<long> handle_system_call(Attachment& attachment, SystemCall& call);

}  // namespace farfence::client
