// Where a new mapping goes when the arena's own rule, the smallest hole whatever the hint, would stop a
// language runtime or leave its heap local.
//
//   | <- first mappings | divider | break ->                    <- later mappings |
//   |                                         | or one vast reservation           |  and its rest
//   0                           8 GiB       64 GiB                             256 GiB
#pragma once

#include "client/attachment.h"
#include "client/os/libc_detours.h"
#include "client/preload/early_memory.h"

namespace farfence::client {

// Before the program maps anything. Mappings then fill the hole below the break first, and leave the top
// free.
void divide_arena(Attachment& attachment);

// mmap. Says so, once, if much private memory has had to stay local.
std::optional<long> place_mapping(Attachment& attachment, SystemCall& call, const EarlyMemory& early);

// For rt_sigaction. Go without cgo sets its handlers by inline calls, and maps its heap by them too, unseen.
void notice_go_without_cgo(const SystemCall& call);

}  // namespace farfence::client
