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

// Whether the dirty ones among these pages lie in long runs. Once they are not writable, the evictor takes a
// millisecond for each run.
bool are_dirty_in_long_runs(const channel::Channel& channel, PageRange pages);

// A program that keeps taking writing from a few pages and giving it back need not have them written back
// each time. They are slow to leave meanwhile, and it may never give it back, so their number is bounded.
class BriefProtections {
 public:
  // Returns whether the pages may stay dirty.
  bool on_taking_writing(PageRange pages, bool can_leave);
  void on_giving_writing(PageRange pages);
  void on_emptying(PageRange pages);

 private:
  static constexpr uint32_t kMostPages = 256;  // In one range.
  static constexpr uint32_t kMostStrandedPages = 16;

  Page last_ = kArenaPages;
  bool last_was_brief_ = false;
  std::array<PageRange, 8> admitted_{};
};

}  // namespace farfence::client
