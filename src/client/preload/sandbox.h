// What becomes of the evictor when the program installs a seccomp filter through libc. It must neither be a
// way round that filter, nor lose a call that paging needs. The program's threads get just what they asked
// for. journal/bugs/evictor-outside-the-sandbox.md has the reasons.
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

bool installs_filter(const SystemCall& call);
// For such a call.
std::optional<long> install_programs_filter(Attachment& attachment, SystemCall call);

}  // namespace farfence::client
