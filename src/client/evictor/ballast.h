// The daemon may be mapping pages into a process just as its cgroup kills it. That call keeps all the
// process's memory alive, and kills again unless it finds room for those pages. So the evictor has a file,
// whose memory goes when the thread does.
#pragma once

#include "client/os/kernel.h"

namespace farfence::client {

// The daemon makes the file, since a seccomp filter might kill for that. Whoever writes a page pays for it.
// Paging goes on if this fails.
inline void fill_ballast(int file) {
  constexpr size_t kBytes = 128 << 10;
  static constinit std::array<char, 8 << 10> zeros{};
  for (size_t filled = 0; filled < kBytes; filled += zeros.size()) {
    if (sys(SYS_write, file, zeros.data(), zeros.size()) < 0) return;
  }
}

}  // namespace farfence::client
