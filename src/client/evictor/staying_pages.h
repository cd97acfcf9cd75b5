// Pages that the evictor leaves where they are. Unlike mlock, that takes no system call or mapping.
//
// A page that is made to stay and then written is resident and writable: only a clean page is ever dropped or
// protected, and a dirty one leaves only by a move. In a child of fork, none of its parent's stay.
#pragma once

#include "channel/channel.h"

namespace farfence::client {

// For any thread, without a mutex. Calls nest. The first returns once no move of the page is under way.
void make_page_stay(Page page);
void let_page_go(Page page);

// Lists the pages that stay, and while it lives no others begin to. Used under the host link's mutex.
class StayingList {
 public:
  explicit StayingList(channel::PageBits& list);
  ~StayingList();
  StayingList(const StayingList&) = delete;
};

// For the length of a call that protects or locks pages, under the host link's mutex. The kernel would not
// move a page back to such a place. So this waits until none may have to return, and lets no more leave.
class MappingChange {
 public:
  explicit MappingChange(PageRange pages);
  ~MappingChange();
  MappingChange(const MappingChange&) = delete;
};

// For as long as the evictor with this number moves these pages.
class Departure {
 public:
  explicit Departure(PageRange pages, uint32_t evictor = 0);
  ~Departure();
  Departure(const Departure&) = delete;

  // No page of its departures so far will return.
  static void settle(uint32_t evictor);
  // For a child of fork, which has lost the threads.
  static void forget_all();

  // How many of the first pages may go, out of the `rest` of this departure.
  [[nodiscard]] uint32_t count_free(PageRange rest) const;

 private:
  PageRange pages_;
  uint32_t evictor_;
};

}  // namespace farfence::client
