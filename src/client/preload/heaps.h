// The memory that malloc grows a little at a time: the program break, and the heaps of glibc's threads.
//
// The daemon fills fresh pages ahead of their first touch only where it is told that it may. For a heap that
// has grown large, that is further than the heap's end, so its pages are filled while the program computes.
#pragma once

#include <sys/prctl.h>

#include "client/attachment.h"

namespace farfence::client {

// An inline brk(0) cannot be trapped, since the loader makes that call before there is a handler. So the
// kernel is told where the break is, and answers it. Used under the host link's mutex.
class ProgramBreak {
 public:
  static constexpr Page kFirstPage = kArenaPages / 32;  // See placement.h.

  // Once the process has attached. The break has so many local bytes already.
  void start(Attachment& attachment, size_t early_bytes);
  // brk.
  long move(Attachment& attachment, uintptr_t address);

 private:
  void tell_kernel(Evictor& evictor, uintptr_t bottom);

  size_t offset_ = 0;  // From the first page.
  Page shrunk_to_ = kFirstPage;
  prctl_mm_map layout_{};  // The kernel takes the break only together with all of this.
};

// glibc's mprotect that opens more of a thread's heap, which is far. Most need no mutex.
long grow_thread_heap(Attachment& attachment, uintptr_t address, size_t bytes);

}  // namespace farfence::client
