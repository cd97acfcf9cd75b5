#pragma once

#include <span>

#include "client/os/pages.h"

namespace farfence::client::look {

// A page fault of a look's own would be one more nudge, and a few of them end the thread's nudges for a
// while. So the kernel fills its memory beforehand. If that fails, the faults come after all.
inline void take_memory(std::span<const std::byte> bytes) {
  const auto start = reinterpret_cast<uintptr_t>(bytes.data());
  sys(SYS_madvise, page_start(start), (start % kPageBytes) + bytes.size(), MADV_POPULATE_WRITE);
}

}  // namespace farfence::client::look
