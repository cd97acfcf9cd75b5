#pragma once

#include "client/evictor/evictor.h"
#include "client/looked_at.h"

namespace farfence::client {

// While it lives, other threads' faults on some pages wait: see channel::Holds. So would those of its own
// thread, for ever. Used under the host link's mutex.
class Hold {
 public:
  Hold(Evictor& evictor, channel::Holds::Slots& slots, PageRange pages)
      : evictor_(evictor),
        stops_reads_(&slots == &evictor.channel().holds.all_access),
        slot_(slot_for(slots, pages)) {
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
  void cover(PageRange pages) {
    slot_ = pages.count != 0 ? pages : PageRange{kArenaPages, 0};
    if (stops_reads_) await_looks_at(evictor_.arena_address() + bytes_of(pages.first), bytes_of(pages.count));
  }

 private:
  // Pages that the caller holds already take no further slot. So no call needs more than two of a kind, and
  // one can go on beside a LongCall.
  std::atomic<PageRange>& slot_for(channel::Holds::Slots& slots, PageRange pages) {
    for (const PageRange held : slots) {
      if (pages.count != 0 && held.first == pages.first && held.count == pages.count) return unshared_;
    }
    for (std::atomic<PageRange>& slot : slots) {
      if (slot.load().end() == 0) return slot;
    }
    stop_program({"a memory call holds too many ranges"});
  }

  Evictor& evictor_;
  bool stops_reads_;
  std::atomic<PageRange> unshared_;
  std::atomic<PageRange>& slot_;
};

}  // namespace farfence::client
