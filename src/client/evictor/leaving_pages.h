// Dirty pages that have left their addresses under an order that is not yet done. Any of the evictor's
// threads may put one back: see channel/wanted.h. Each is known by its slot in the outbox.
#pragma once

#include "channel/channel.h"
#include "client/evictor/userfaults.h"
#include "client/os/move_pages.h"

namespace farfence::client {

class LeavingPages {
 public:
  void open(uintptr_t arena_address, const Userfaults& userfaults) {
    arena_ = arena_address;
    userfaults_ = &userfaults;
  }

  // ---- For the thread that has the page's order.

  // The kernel may still hold it, so only the page itself may return.
  void add_moved(Page page, uintptr_t staged, channel::OrderedPage& ordered);
  // Its slot has its contents, and nothing holds it.
  void add_copied(Page page, channel::OrderedPage& ordered);
  // The same, for one that was added as moved. It may have returned since.
  void note_copied(uint32_t slot);
  [[nodiscard]] bool is_staged(uint32_t slot) const;
  // For one that may be held. Returns whether it is now at its own address.
  bool keep(uint32_t slot);
  // From now on it does not return, and its outcome is final.
  void let_go(channel::Channel& channel, uint32_t slot);

  // ---- For any of those threads.

  void return_wanted(channel::Channel& channel);
  // It counts the page only if that is at its own address afterwards.
  [[nodiscard]] Moved move_back(Page page, uintptr_t staged) const;

 private:
  //   absent -> moved -> copied -> absent
  // A thread that puts a page back makes it `returning`, and then `absent`, or what it was.
  enum Stage : uint32_t { absent, moved, copied, returning };

  struct Leaving {
    Word stage = absent;
    Page page = 0;
    uintptr_t staged = 0;
    channel::OrderedPage* ordered = nullptr;
  };

  // Waits while the page is returning. Then changes its stage, unless it is absent. Returns whether it did.
  static bool advance(Leaving& leaving, Stage to);
  void return_page(channel::Channel& channel, uint32_t slot);
  [[nodiscard]] bool copy_back(Page page, const void* contents) const;

  uintptr_t arena_ = 0;
  const Userfaults* userfaults_ = nullptr;
  std::array<Leaving, channel::kOutboxSlots> by_slot_;
};

}  // namespace farfence::client
