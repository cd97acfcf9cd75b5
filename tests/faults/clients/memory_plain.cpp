#include <sys/mman.h>

#include <cstring>

#include "base/result.h"
#include "memory.h"

namespace farfence::faults {

void attach(std::span<char*> words) { FARFENCE_CHECK(words.empty()); }

farfence_error allocate(size_t bytes, void** address) {
  *address = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (*address != MAP_FAILED) return FARFENCE_OK;
  return errno == ENOMEM ? FARFENCE_ERROR_SYSTEM : FARFENCE_ERROR_INVALID;
}

void discard(void* address, size_t bytes) { FARFENCE_CHECK(madvise(address, bytes, MADV_DONTNEED) == 0); }
void release(void* address, size_t bytes) { FARFENCE_CHECK(munmap(address, bytes) == 0); }
void hint(const void* /*address*/, bool /*for_write*/) {}
void prefetch(std::span<const void*> /*addresses*/, bool /*for_write*/) {}
void copy_out(void* to, const void* from, size_t bytes) { std::memcpy(to, from, bytes); }

}  // namespace farfence::faults
