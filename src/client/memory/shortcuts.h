// What the channel's bits let a thread settle without a trip to the daemon, which costs ten times as much
// as the system call. Used under the host link's mutex, after any change to the `writable` bits.
#pragma once

#include "client/evictor/evictor.h"

namespace farfence::client {

// Does the work of Call::discard. False if that call is still needed.
bool discard_alone(channel::Channel& channel, uintptr_t arena_address, PageRange pages);

// Moves the first of these pages that are resident, and returns how many. Call::take_in must follow.
uint32_t move_alone(Evictor& evictor, PageRange from, Page to);

// False if Call::flush would find nothing to do.
bool may_be_dirty(const channel::Channel& channel, PageRange pages);

// A program that keeps taking writing from a few pages and giving it back need not have them written back
// each time. They cannot leave meanwhile, and it may never give it back, so their number is bounded.
class BriefProtections {
 public:
  // Returns whether the pages may stay dirty.
  bool on_taking_writing(PageRange pages);
  void on_giving_writing(PageRange pages);
  void on_emptying(PageRange pages);

 private:
  static constexpr uint32_t kMostPages = 16;  // In one range.

  Page last_ = kArenaPages;
  bool last_was_brief_ = false;
  std::array<PageRange, 8> admitted_{};
};

}  // namespace farfence::client
