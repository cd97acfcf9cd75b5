// Marks by which a program's threads tell the evictor that it may treat some pages specially.
#pragma once

#include "channel/channel.h"
#include "client/evictor/word_lock.h"
#include "client/os/pages.h"

namespace farfence::client {

// Null if there is no memory. They take none until they are set.
channel::PageBits* make_page_bits();
class PageMarks {
 public:
  // Under the host link's mutex. False if there is no memory for the marks.
  bool mark(PageRange pages);
  [[nodiscard]] bool all_marked(PageRange pages) const {
    return marks_ != nullptr && marks_.load()->all(true, pages);
  }
  [[nodiscard]] bool any_marked(PageRange pages) const {
    return marks_ != nullptr && !marks_.load()->all(false, pages);
  }
  // Once it returns, the evictor no longer relies on these pages' marks.
  void unmark(PageRange pages);

  // For an evictor. Gives `work` the number of the first pages that are marked, unless there are none,
  // and returns that number.
  template <typename Work>
  uint32_t while_marked(PageRange pages, Work work) {
    if (!any_marked({pages.first, 1})) return 0;
    const WordLock lock(in_use_);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const uint32_t count = marks_.load()->find(false, pages.first, pages.end()) - pages.first;
    if (count != 0) work(count);
    return count;
  }
  // In a child of fork, which has lost the thread.
  void forget_work() { in_use_ = 0; }

 private:
  std::atomic<channel::PageBits*> marks_ = nullptr;
  Word in_use_ = 0;
};

}  // namespace farfence::client
