// A frame stands for one page of memory in the process's cgroups. But a page that a relative of fork maps too
// frees no memory when this process lets go of it. So its frame is *spent*: it cannot be filled, and goes
// back to the cache, which draws on the cgroups for any that it grants in its place.
#pragma once

#include <algorithm>
#include <atomic>

#include "host/cache/frame_account.h"
#include "host/paging/sparse_pages.h"

namespace farfence::host {

// The pages that have a frame, may be a relative's too, and have no room kept for a second page. All but
// `spent` needs the partition's lock.
class LentPages {
 public:
  void lend(Page page) { pages_.insert(page); }
  void lend_only(Extent extent, const SparsePages::Bits& pages) { pages_.assign(extent, pages); }
  [[nodiscard]] bool contains(Page page) const { return pages_.contains(page); }
  // It is known to be this process's alone, or its copy has been paid for.
  void forget(Page page) { pages_.erase(page); }
  void forget_all() { pages_.clear(); }

  // The page is giving up its frame.
  void on_leaving(Page page) {
    if (!contains(page)) return;
    forget(page);
    spend_frame();
  }
  void spend_frame() { ++spent_; }
  [[nodiscard]] uint64_t spent() const { return spent_.load(std::memory_order_relaxed); }

  // As far as their pages have left. The last few frames stay, so that the process can go on.
  void return_spent_frames(FrameAccount& frames, uint64_t held) {
    constexpr uint64_t kKept = 128;
    if (spent() == 0) return;
    const uint64_t due = std::min(spent(), minus_or_zero(frames.allowance(), kKept));
    const uint64_t empty = std::min(due, minus_or_zero(frames.allowance(), held));
    if (empty != 0) frames.give_back_spent(empty);
    spent_ = due - empty;
  }

 private:
  SparsePages pages_;
  std::atomic<uint64_t> spent_ = 0;
};

}  // namespace farfence::host
