// Copies of the pages that farfence does not page: stacks, code, static data and files. Any of those may be
// unmapped, protected or truncated unseen, so the kernel reads them.
//
// It copies a page only if that is in the page table, so it waits for no file, swap or other userfaultfd, and
// makes no page appear. Neither of the two calls reaches a device's memory.
//
// The one exception is the page at the thread's own stack pointer, once the kernel has copied it. No program
// can take that from a running thread, whose next call, return or signal would use it.
#pragma once

#include <array>
#include <span>

#include "client/os/pages.h"

namespace farfence::client::look {

// A copy takes about 5 µs, and the lock on the address space. So later looks use it again, the more of them
// the less its page changes. Old contents can only give wrong hints. All zeros is a valid, empty one.
class LocalCopies {
 public:
  // The top of the thread's stack is copied anew for each look.
  void begin_look(uintptr_t stack);
  // Null if it cannot be read. It stays valid until the next look begins.
  const std::byte* find(uintptr_t page);
  // Unless it has done so in this look. The copy stays where it is.
  void renew_if_kept(uintptr_t page);

 private:
  static constexpr size_t kWays = 4;
  static constexpr size_t kCopies = 64 * kWays;

  using Contents = std::array<std::byte, kPageBytes>;

  struct Copy {
    uintptr_t page;
    uint64_t read_in;  // The look that last read it.
    uint64_t made_in;
    uint32_t trust;  // For how many looks it is good.
    bool is_readable;
  };

  std::span<Copy> ways_for(uintptr_t page);
  [[nodiscard]] bool is_at_stack_pointer(uintptr_t page) const;
  [[nodiscard]] uintptr_t page_of_callers() const { return page_start(stack_ - 1) + kPageBytes; }
  bool renew(Copy& copy);  // False if it has left the old one.
  void read_directly(Copy& copy);
  Contents& contents_of(const Copy& copy) { return contents_[&copy - copies_.data()]; }

  uint64_t look_;
  uintptr_t stack_;
  std::array<Copy, kCopies> copies_;
  alignas(kPageBytes) Contents arrival_;
  std::array<Contents, kCopies> contents_;
};

}  // namespace farfence::client::look
