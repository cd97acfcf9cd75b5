#pragma once

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <cstdlib>
#include <system_error>

namespace farfence {

// Call before starting a thread that the daemon can do without. One that starts in the last of the address
// space gets no heap from malloc, and its first allocations end the process. Throws as a failed start does.
inline void require_room_for_thread() {
  constexpr size_t kBytes = 160 << 20;  // A stack of 8 MiB, and twice a heap's 64 while malloc aligns it.
  void* const room = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room == MAP_FAILED) throw std::system_error(errno, std::generic_category());
  munmap(room, kBytes);
}

// Call first in a daemon's thread. malloc maps a thread's heap at its first allocation, so that is made now,
// while there is room. False if others have taken that room since it was checked.
inline bool begin_thread(const char* name) {
  pthread_setname_np(pthread_self(), name);
  void* volatile const first = std::malloc(1);
  constexpr size_t kLargestInAHeap = 1024;  // Without one, each block is a mapping of its own.
  const bool has_heap = first != nullptr && malloc_usable_size(first) <= kLargestInAHeap;
  std::free(first);
  return has_heap;
}

}  // namespace farfence
