// The memory that malloc grows a little at a time: the program break, and the heaps of glibc's threads.
//
// The daemon fills fresh pages ahead of their first touch only where it is told that it may. For a heap that
// has grown large, that is further than the heap's end, so its pages are filled while the program computes.
#pragma once

#include "client/memory/arena.h"

namespace farfence::client {

// Used under the host link's mutex.
class ProgramBreak {
 public:
  // brk. The break starts at the bottom of the arena.
  long move(Arena& arena, uintptr_t address);

 private:
  size_t offset_ = 0;
  Page shrunk_to_ = 0;
};

// Follows glibc's mprotect that opened a thread's heap up to this page, inside the heap's reservation.
void fill_thread_heap_ahead(Arena& arena, Page end);

}  // namespace farfence::client
