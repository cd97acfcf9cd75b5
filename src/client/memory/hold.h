#pragma once

#include "client/evictor/evictor.h"

namespace farfence::client {

// While it lives, other threads' faults on some pages wait: see channel::Holds. So would those of its own
// thread, for ever. Used under the host link's mutex.
class Hold {
 public:
  Hold(Evictor& evictor, channel::Holds::Slots& slots, PageRange pages)
      : evictor_(evictor), slot_(*std::ranges::find_if(slots, is_free)) {
    cover(pages);
  }
  Hold(const Hold&) = delete;

  ~Hold() {
    slot_ = PageRange{};
    wake_waiters(evictor_);
  }

  // After any hold has ended.
  static void wake_waiters(Evictor& evictor) {
    std::atomic<bool>& awaited = evictor.channel().holds.awaited;
    if (!awaited || !awaited.exchange(false)) return;
    evictor.have_done([&evictor] { evictor.userfaults().wake_all(evictor.arena_address()); });
  }

  // In place of the pages that it held so far.
  void cover(PageRange pages) { slot_ = pages.count != 0 ? pages : PageRange{kArenaPages, 0}; }

 private:
  // No call nests more holds than there are slots.
  static bool is_free(const std::atomic<PageRange>& slot) { return slot.load().end() == 0; }

  Evictor& evictor_;
  std::atomic<PageRange>& slot_;
};

}  // namespace farfence::client
