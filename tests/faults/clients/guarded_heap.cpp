// Preloaded into a daemon, it ends each small block at an inaccessible page, so that a read past the end
// crashes.
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>

extern "C" {
void* __libc_malloc(size_t bytes);
void* __libc_realloc(void* block, size_t bytes);
void __libc_free(void* block);
}

namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kRangeBytes = size_t{1} << 40;  // No address is used twice.
constexpr size_t kLeastGuarded = 48;             // Smaller blocks are too many.
constexpr size_t kMostGuarded = 2048;
constexpr int kUnused = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

char* range() {
  static char* const base = static_cast<char*>(mmap(nullptr, kRangeBytes, PROT_NONE, kUnused, -1, 0));
  return base;
}

size_t offset_of(void* block) {
  return reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(range());
}

}  // namespace

void* malloc(size_t bytes) noexcept {
  static std::atomic<size_t> used;
  if (bytes < kLeastGuarded || bytes > kMostGuarded) return __libc_malloc(bytes);
  char* const page = range() + used.fetch_add(2 * kPageBytes);
  if (mprotect(page, kPageBytes, PROT_READ | PROT_WRITE) != 0) return __libc_malloc(bytes);
  return page + (kPageBytes - bytes) / alignof(max_align_t) * alignof(max_align_t);
}

void free(void* block) noexcept {
  const size_t offset = offset_of(block);
  if (offset >= kRangeBytes) return __libc_free(block);
  char* const page = range() + offset / kPageBytes * kPageBytes;
  if (mmap(page, kPageBytes, PROT_NONE, kUnused | MAP_FIXED, -1, 0) == MAP_FAILED) std::abort();
}

void* realloc(void* block, size_t bytes) noexcept {
  const size_t offset = offset_of(block);
  if (offset >= kRangeBytes) return __libc_realloc(block, bytes);
  void* const moved = __libc_malloc(bytes);
  std::memcpy(moved, block, std::min(bytes, kPageBytes - offset % kPageBytes));
  free(block);
  return moved;
}
