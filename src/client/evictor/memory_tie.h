// When the last copy of a userfaultfd closes, absent pages read as zeros. With the daemon away the evictor
// has that copy, and others may outlive it in the address space: a child of vfork, or a dying thread in
// mid-write. So the address space itself holds one, from before any data leaves it.
#pragma once

#include <linux/aio_abi.h>

#include <span>

#include "channel/striping.h"
#include "client/os/failure.h"

namespace farfence::client {

// Only the kernel may choose a ring's address, and it takes the first gap that fits. So a process that will
// attach later keeps that gap from its start, for either kind, and the ring fills no hole of the program's.
void keep_place_for_ring();

// Used only by the evictor.
class MemoryTie {
 public:
  void start_with(std::span<const int> userfaultfds);
  // Before the thread is confined. A child of fork inherits this object, and the need, but not the tie.
  // `own_filters` counts the seccomp filters that farfence has installed by now.
  MaybeFailure open(uint32_t own_filters, bool more_to_come);
  [[nodiscard]] bool is_by_ring() const { return ring_page_ != 0; }
  [[nodiscard]] bool add(int userfaultfd);
  // For a child of fork that has not soon ended. If it fails, `holds` tries again.
  void take_room();
  // Whether data may leave. Several threads may ask at once.
  bool holds();
  // After open, if the thread has failed: a child on a far stack must not wait for its pages.
  void close() const;

 private:
  void tie_by_ring(bool more_to_come);

  std::array<int, channel::kStripes> files_{};
  uint32_t count_ = 0;
  std::atomic<uint32_t> untied_ = 0;  // A bit for each of the files.
  std::atomic<bool> tying_ = false;
  long ring_ = -1;  // While more may come.
  uintptr_t ring_page_ = 0;
  aio_context_t context_ = 0;
  std::atomic<bool> needed_ = false;
};

}  // namespace farfence::client
