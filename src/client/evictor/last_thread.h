// A process ends with its last thread, but the evictor never ends. So when the program's last one
// leaves without exit_group, as a child of `clone` does by returning, the evictor ends the process.
//
// Not every way out is seen: an inline call, or a seccomp filter that kills the thread. Hence it also looks
// once a second.
#pragma once

#include "client/os/kernel.h"

namespace farfence::client {

// For a thread of the program's that is about to exit. Returns whether the evictor must be rung.
bool note_thread_exit(long process_id, int status);

// On the evictor's thread.
class LastThreadWatch {
 public:
  // Before the thread is confined. Without /proc nothing is ever noticed.
  static void open();

  // As sleep_while, but it may return early, or end the process.
  void sleep_while(const Word& bell, uint32_t value);

 private:
  static constexpr long kShortestNanoseconds = 200'000;
  static constexpr long kLongestNanoseconds = 999'999'999;

  uint32_t exits_seen_ = 0;
  long nanoseconds_ = kLongestNanoseconds;
};

}  // namespace farfence::client
