// Pages that the daemon may fill with zeros while the program cannot yet reach them. To the daemon they are
// dirty, but the kernel moves only writable pages, so the evictor drops them instead.
//
// A page is marked only while it holds zeros and lies beyond the end of its heap. It is inaccessible, except
// within the call that moves that end past it.
#pragma once

#include "channel/channel.h"
#include "client/os/pages.h"

namespace farfence::client {

// Null if there is no memory. They take none until they are set.
channel::PageBits* make_page_bits();
// Other threads may change other pages' bits meanwhile.
void set_bits(channel::PageBits& bits, PageRange pages, bool value);

class UnreachableZeros {
 public:
  // Under the host link's mutex. False if there is no memory for the marks.
  bool mark(PageRange pages);
  [[nodiscard]] bool all_marked(PageRange pages) const {
    return marks_ != nullptr && marks_.load()->all(true, pages);
  }
  [[nodiscard]] bool any_marked(PageRange pages) const {
    return marks_ != nullptr && !marks_.load()->all(false, pages);
  }
  // Once it returns, no drop of these pages is under way.
  void unmark(PageRange pages);

  // On the evictor thread. Drops as many of the first pages as are marked, and returns how many.
  uint32_t drop(PageRange pages, uintptr_t address);
  // In a child of fork, which has lost the thread.
  void forget_drop() { dropping_ = 0; }

 private:
  std::atomic<channel::PageBits*> marks_ = nullptr;
  Word dropping_ = 0;
};

}  // namespace farfence::client
