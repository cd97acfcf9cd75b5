// The daemon may be mapping pages into a process just as its cgroup kills it. That call keeps all the
// process's memory alive, and kills again unless it finds room for those pages. So the evictor has a file,
// whose memory goes when the thread does.
#pragma once

#include "client/os/kernel.h"

namespace farfence::client {

// Paging goes on if this fails.
inline void take_on_ballast() {
  constexpr size_t kBytes = 128 << 10;
  sys(SYS_fallocate, sys(SYS_memfd_create, "farfence-ballast", MFD_CLOEXEC), 0, 0, kBytes);
}

}  // namespace farfence::client
