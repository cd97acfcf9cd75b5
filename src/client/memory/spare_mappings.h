#pragma once

#include "client/os/pages.h"

namespace farfence::client {

// Linux limits the number of a process's mappings, and refuses a move that comes near the limit. A call that
// takes several steps must not meet that refusal halfway. So while this lives, it holds enough mappings for
// any such call, by splitting some pages of the library's own.
//
// Used under the host link's mutex.
class SpareMappings {
 public:
  SpareMappings() {
    for (size_t page = 1; page < kPages && held_; page += 2)
      held_ = sys(SYS_madvise, &pages_[bytes_of(page)], kPageBytes, MADV_RANDOM) == 0;
  }
  ~SpareMappings() { sys(SYS_madvise, pages_.data(), pages_.size(), MADV_NORMAL); }
  SpareMappings(const SpareMappings&) = delete;

  [[nodiscard]] bool held() const { return held_; }

 private:
  // Two each to split the source, the destination and a stop between them, and six that mremap leaves free.
  static constexpr size_t kMappings = 12;
  static constexpr size_t kPages = kMappings + 1;

  alignas(kPageBytes) static inline constinit std::array<std::byte, bytes_of(kPages)> pages_{};
  bool held_ = true;
};

}  // namespace farfence::client
