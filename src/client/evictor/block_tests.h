// A quicker test for holders than that of held_pages.h, for a whole block of the staging area. The kernel
// copies the block to one huge page, which it does only if it finds every page mapped, and none held. So
// success is proof, and any failure leaves the block to the other test.
//
// A scan that a hole cuts short is quicker still, but misses a held page that is being migrated. See
// journal/cheaper-tests.md.
#pragma once

#include <algorithm>

#include "channel/channel.h"
#include "client/os/pages.h"

namespace farfence::client {

inline constexpr size_t kBlockBytes = bytes_of(channel::kBlockPages);

// For one thread, and its block.
class BlockTests {
 public:
  // Before pages are moved there. It is false for a while after a failure, as when the program has turned
  // huge pages off, or the machine has none.
  bool is_worth_trying(uintptr_t block) {
    if (to_skip_ != 0) {
      --to_skip_;
      return false;
    }
    if (is_open_) return true;
    is_open_ = sys(SYS_madvise, block, kBlockBytes, MADV_HUGEPAGE) == 0 &&
               sys(SYS_mprotect, block, kBlockBytes, kReadWrite) == 0;
    return note(is_open_);
  }

  // The block must have been empty before its pages were moved there, as small ones.
  bool shows_none_held(uintptr_t block) { return note(collapse(block)); }

 private:
  static bool collapse(uintptr_t block) {
    constexpr int kMadvCollapse = 25;  // Linux 6.1
    return sys(SYS_madvise, block, kBlockBytes, kMadvCollapse) == 0;
  }

  bool note(bool succeeded) {
    constexpr uint32_t kMostSkipped = 256;
    to_skip_ = succeeded ? 0 : next_rest_;
    next_rest_ = succeeded ? 0 : std::clamp(2 * next_rest_, 1U, kMostSkipped);
    return succeeded;
  }

  bool is_open_ = false;
  uint32_t to_skip_ = 0;
  uint32_t next_rest_ = 0;
};

}  // namespace farfence::client
