// The memory that malloc grows a little at a time: the program break, and the heaps of glibc's threads.
//
// The daemon fills fresh pages ahead of their first touch only where it is told that it may. For a heap that
// has grown large, that is further than the heap's end, so its pages are filled while the program computes.
#pragma once

#include <sys/prctl.h>

#include "client/attachment.h"
#include "client/os/libc_detours.h"

namespace farfence::client {

// As brk does, for a break of local memory that has `bytes` above `bottom`, and may have up to an arena's
// size.
long move_local_break(uintptr_t bottom, size_t& bytes, uintptr_t address);

// The break that Linux gave the program, just above its executable. Some Lisps work its address out for
// themselves. They may go back to it while the far one is empty, and their heap is then local.
class NativeBreak {
 public:
  void find() { bottom_ = sys(SYS_brk, 0); }
  // Returns nothing if the call is for the far break.
  std::optional<long> serve(const SystemCall& call, uintptr_t far_bottom, size_t far_bytes);

 private:
  uintptr_t bottom_ = 0;
  size_t bytes_ = 0;
  bool is_in_use_ = false;
};

// An inline brk(0) cannot be trapped, since the loader makes that call before there is a handler. So the
// kernel is told where the break is, and answers it. Used under the host link's mutex.
class ProgramBreak {
 public:
  static constexpr Page kFirstPage = kArenaPages / 32;  // See placement.h.

  // Once the process has attached. The break has so many local bytes already.
  void start(Attachment& attachment, size_t early_bytes);
  // brk.
  [[nodiscard]] size_t bytes() const { return offset_; }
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
