// Linux limits the number of a process's mappings, and refuses a move that comes near the limit. A call that
// takes several steps must not meet that refusal halfway.
#pragma once

#include <tuple>

#include "client/memory/arena.h"
#include "client/os/mutex.h"
#include "client/os/pages.h"

namespace farfence::client {

// While it lives, other threads' calls on local memory wait if they could use up the mappings that are
// left. Used under the host link's mutex.
class SpareMappings {
 public:
  SpareMappings() { ++keepers_; }
  ~SpareMappings() { --keepers_; }
  SpareMappings(const SpareMappings&) = delete;

  static constexpr size_t kMostBytesBeside = 64 * kExtentBytes;

  // Whether there are enough for any move.
  static bool suffice() { return can_split(kPairsForMove + std::min(local_calls_.load(), kMostLocalCalls)); }
  // And also for a call on kMostBytesBeside, which may split each extent off.
  static bool are_ample() { return can_split(kPairsForMove + kMostLocalCalls); }

  // For a call that may add two mappings, and is made without that mutex since it may block for long. For the
  // same reason a move does not wait for one that is under way, but leaves room for it.
  static long call_beside(Mutex& mutex, long number, const Arguments& arguments) {
    ++local_calls_;
    if (keepers_ != 0) mutex.lock_or_borrow(suffice).release()->unlock();
    const long result = own_system_call(number, arguments);
    --local_calls_;
    return result;
  }

 private:
  // One each to split the source, the destination and a stop between them, and three that mremap leaves free.
  static constexpr size_t kPairsForMove = 6;
  // A fork, or a handler that jumps away, can leave the count too high.
  static constexpr size_t kMostLocalCalls = 64;
  static constexpr size_t kPages = (2 * (kPairsForMove + kMostLocalCalls)) + 1;

  // Tries them on some pages of the library's own.
  static bool can_split(size_t pairs) {
    bool split = true;
    for (size_t pair = 0; pair < pairs && split; ++pair)
      split = sys(SYS_madvise, &pages_[bytes_of((2 * pair) + 1)], kPageBytes, MADV_RANDOM) == 0;
    sys(SYS_madvise, pages_.data(), pages_.size(), MADV_NORMAL);
    return split;
  }

  alignas(kPageBytes) static inline constinit std::array<std::byte, bytes_of(kPages)> pages_{};
  static inline constinit std::atomic<size_t> keepers_ = 0;
  static inline constinit std::atomic<size_t> local_calls_ = 0;
};

// While it lives, a range is split off from its neighbours, so that changing all of it takes no further
// mapping. Linux merges no mappings whose advice differs, and this advice means nothing for far memory.
class SplitOff {
 public:
  enum Role : uint8_t { source = MADV_SEQUENTIAL, destination = MADV_RANDOM };

  SplitOff(const Arena& arena, PageRange pages, Role role)
      : arena_(arena), pages_(pages), is_refused_(advise(role) == -EAGAIN) {}
  ~SplitOff() { std::ignore = advise(MADV_NORMAL); }
  SplitOff(const SplitOff&) = delete;

  [[nodiscard]] bool is_refused() const { return is_refused_; }

 private:
  [[nodiscard]] long advise(int advice) const {
    return pages_.count != 0 ? arena_.advise_kernel(pages_, advice) : 0;
  }

  const Arena& arena_;
  PageRange pages_;
  bool is_refused_;
};

}  // namespace farfence::client
