// When the last copy of a userfaultfd closes, absent pages read as zeros. With the daemon away the evictor
// has that copy, and others may outlive it in the address space: a child of vfork, or a dying thread in
// mid-write. So the address space itself holds one, from before any data leaves it.
#pragma once

#include <linux/aio_abi.h>

#include "client/os/failure.h"

namespace farfence::client {

// Used only by the evictor thread.
class MemoryTie {
 public:
  // Before the thread is confined. A child of fork inherits this object, and the need, but not the tie.
  // `own_filters` counts the seccomp filters that farfence has installed by now.
  MaybeFailure open(int userfaultfd, uint32_t own_filters);
  // Whether data may leave.
  bool holds();
  // After open, if the thread has failed: a child on a far stack must not wait for its pages.
  void close() const;

 private:
  int userfaultfd_ = -1;
  uintptr_t ring_page_ = 0;
  aio_context_t context_ = 0;
  bool needed_ = false;
  bool made_ = false;
};

}  // namespace farfence::client
