#pragma once

#include <atomic>

#include "channel/channel.h"
#include "host/paging/sparse_pages.h"

namespace farfence::host {

// The extents of which a daemon that has taken over has yet to ask the kernel what is mapped. Their pages
// pass for absent, so none may be loaded. Any thread may ask; changes need the partition's lock.
class Unrecovered {
 public:
  void begin() { first_ = 0; }

  [[nodiscard]] bool any() const { return first() != kArenaExtents; }
  [[nodiscard]] Extent first() const { return first_.load(std::memory_order_acquire); }
  [[nodiscard]] bool contains(Extent extent) const { return extent >= first() && !recovered_.test(extent); }

  void erase(Extent extent) { recovered_.set(extent, true); }
  void erase_before(Extent end) {
    first_ = std::max(first(), end);
    if (!any()) known_.clear();
  }

  // The table knows better than the kernel's list, which may be older than this page's last change.
  void note_known(Page page) {
    if (contains(extent_of(page))) known_.insert(page);
  }
  [[nodiscard]] SparsePages::Bits known_in(Extent extent) const { return known_.in(extent); }

 private:
  std::atomic<Extent> first_ = kArenaExtents;
  channel::ExtentBits recovered_{};
  SparsePages known_;
};

}  // namespace farfence::host
