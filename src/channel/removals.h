// With the library alone, a ring's IORING_OP_MADVISE discards far pages by no call that a filter sees. So the
// kernel reports each discard there, and the daemon kills the process for any that it did not order. It
// cannot follow suit: the report tells neither MADV_FREE from MADV_DONTNEED, nor when the pages have gone.
//
// A discard waits for its report to be read, so the evictor removes clean pages by moving them, if it can.
#pragma once

#include <atomic>

#include "base/geometry.h"

namespace farfence::channel {

struct Removals {
  // By the daemon, as the process attaches.
  std::atomic<bool> reported;
  // By the evictor, from before it discards them until the daemon has judged the reports.
  std::atomic<PageRange> ordered;
  // By the daemon. Odd from before it reads reports until it has judged them.
  alignas(64) std::atomic<uint32_t> judging;
  // By the daemon. No page is mapped from then on.
  std::atomic<bool> unordered;
};

}  // namespace farfence::channel
