// Gives the cases their new mappings from the library.
#include "farfence.hpp"
#include "support/memory.h"

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" void* __real_mmap(void* address, size_t bytes, int protection, int flags, int fd, off_t offset);

extern "C" void* __wrap_mmap(void* address, size_t bytes, int protection, int flags, int fd, off_t offset) {
  if (address != nullptr) return __real_mmap(address, bytes, protection, flags, fd, offset);
  farfence::attach({.limit_bytes = behaviour::quota_bytes()});
  const auto obtain = protection == PROT_NONE ? farfence_reserve : farfence_allocate;
  return obtain(bytes, &address) == FARFENCE_OK ? address : MAP_FAILED;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
