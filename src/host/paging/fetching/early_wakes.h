#pragma once

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/geometry.h"

namespace farfence::host {

// Waking a sleeping CPU can take longer than reading a page from a donor. So a thread is woken as soon as its
// read has been sent, and the two overlap. A thread that comes too soon only faults again.
class EarlyWakes {
 public:
  using Pages = std::vector<Page>;

  void on_read_started(Page page) {
    recent_[next_++ % recent_.size()] = page + 1;
    due_.push_back(page);
  }

  // For a fault on a page that is on its way. Returns whether it is that of a thread woken too soon.
  bool came_too_soon(Page page) {
    auto* const woken = std::ranges::find(recent_, page + 1);
    if (woken == recent_.end()) return false;
    *woken = 0;
    return true;
  }

  Pages take() { return std::exchange(due_, {}); }

 private:
  std::array<Page, 16> recent_{};
  size_t next_ = 0;
  Pages due_;
};

}  // namespace farfence::host
