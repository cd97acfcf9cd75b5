// Copies of the pages that farfence does not page: stacks, code, static data and files. Any of those may be
// unmapped, protected or truncated unseen, so the kernel reads them.
//
// It copies a page only if that is in the page table, so it waits for no file, swap or other userfaultfd, and
// makes no page appear. Neither of the two calls reaches a device's memory.
#pragma once

#include <array>

#include "client/os/pages.h"

namespace farfence::client::look {

// A copy takes about 5 µs, and the lock on the address space. So later looks use it again, the more of them
// the less its page changes. Old contents can only give wrong hints. All zeros is a valid, empty one.
class LocalCopies {
 public:
  // The top of the thread's stack is copied for each look.
  void begin_look(uintptr_t stack);
  // Null if it cannot be read. It stays valid until the next look begins.
  const std::byte* find(uintptr_t page);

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

  const std::byte* find_recent(uintptr_t page);
  void renew(Copy& copy);
  Contents& contents_of(const Copy& copy) { return contents_[&copy - copies_.data()]; }

  uint64_t look_;
  uintptr_t stack_;
  long stack_bytes_;  // That have been copied. Negative until the look needs them.
  std::array<Copy, kCopies> copies_;
  alignas(kPageBytes) Contents arrival_;
  std::array<std::byte, 2 * kPageBytes> top_of_stack_;
  std::array<Contents, kCopies> contents_;
};

}  // namespace farfence::client::look
