// Linux's memory system calls, as they behave on the arena. Results are the kernel's: a negative errno on
// failure. Whatever lies outside the arena, or is foreign, is passed on to the kernel.
#pragma once

#include "client/memory/brief_mappings.h"

namespace farfence::client {

// A page that is both writable and executable cannot be evicted once dirty, so compiled code stays local.
constexpr bool is_for_code(int protection) { return (~protection & (PROT_WRITE | PROT_EXEC)) == 0; }

constexpr bool can_be_far(int protection, int flags) {
  constexpr int kLocalOnly = MAP_STACK | MAP_GROWSDOWN | MAP_HUGETLB | MAP_32BIT;
  return (flags & MAP_TYPE) == MAP_PRIVATE && (flags & MAP_ANONYMOUS) != 0 && (flags & kLocalOnly) == 0 &&
         !is_for_code(protection);
}

// Used under the host link's mutex.
class MemoryCalls {
 public:
  explicit MemoryCalls(Arena& arena) : arena_(arena) {}

  // From now on, private anonymous mappings that name no fixed address are far.
  void place_new_mappings_far() { new_mappings_far_ = true; }
  // Needs no mutex.
  [[nodiscard]] bool would_place_far(int protection, int flags) const;

  long mmap(uintptr_t address, size_t bytes, int protection, int flags, int fd, uint64_t offset);
  long munmap(uintptr_t address, size_t bytes);
  long mprotect(uintptr_t address, size_t bytes, int protection);
  long madvise(uintptr_t address, size_t bytes, int advice);
  long mlock(uintptr_t address, size_t bytes, int flags);
  long munlock(uintptr_t address, size_t bytes);
  long munlockall();
  long mincore(uintptr_t address, size_t bytes, uintptr_t vector);
  long msync(uintptr_t address, size_t bytes, int flags);
  long mremap(uintptr_t address, size_t bytes, size_t new_bytes, int flags, uintptr_t new_address);

 private:
  // A range of addresses, rounded out to pages.
  struct Span {
    uintptr_t address;
    size_t bytes;
    bool valid;        // It starts on a page, and does not wrap around.
    PageRange inside;  // The part in the arena.

    [[nodiscard]] uintptr_t end() const { return address + bytes; }
    [[nodiscard]] bool outside() const { return inside.count == 0; }
    [[nodiscard]] bool wholly_inside() const { return !outside() && bytes_of(inside.count) == bytes; }
  };

  enum class AtHole { stop, go_on };

  [[nodiscard]] Span span_of(uintptr_t address, size_t bytes) const;
  [[nodiscard]] Span span_of(PageRange pages) const;
  template <typename Serve, typename Forward>
  long for_each_part(const Span& span, Serve serve, Forward forward, AtHole at_hole = AtHole::stop);

  long map_anywhere(size_t bytes, int protection, int flags);
  long map_far(const Span& span, int protection, int flags);
  long move_local_mapping(const Span& from, const Span& to, int flags);
  long unmap_inside(PageRange pages);
  long protect_far(const Region& region, int protection);
  long advise_far(const Region& region, int advice);
  [[nodiscard]] bool may_lock_more(uint32_t count) const;
  long lock_far(const Region& region, int flags);
  long unlock_far(PageRange pages);

  long move_each_mapping(PageRange from, uintptr_t to, int flags);
  long remap_far(const Span& from, const Span& to, int flags, Usage usage);
  long remap_foreign(const Span& from, const Span& to, int flags);
  void protect_and_lock(const Span& span, Usage usage);
  void take_on(const Span& span, Usage usage);
  long relocate(const Span& from, const Span& to, int flags, int protection);
  [[nodiscard]] bool make_movable(PageRange pages, int protection);

  Arena& arena_;
  BriefMappings brief_mappings_{arena_};
  bool new_mappings_far_ = false;
};

}  // namespace farfence::client
