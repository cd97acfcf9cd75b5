// Moving a scattered page interrupts every running thread of its process, and waits for them all. In some
// guests that takes twenty times as long as the move itself. So a process that does little but miss *pauses*
// while its evictor makes an order's moves: each thread that faults gets its page, and sleeps on until the
// end.
//
// No page's fate rests on a pause, and the daemon does not wait long for one to end.
#pragma once

#include <atomic>
#include <cstdint>

namespace farfence::channel {

struct Pause {
  alignas(64) std::atomic<uint32_t> edges;  // By the process. Odd during a pause. A futex.
  std::atomic<bool> wanted;                 // By the process: orders of many moves will get one.
  // By the daemon: many threads fault, and all sleep as they do. A few gain more by spinning.
  std::atomic<bool> allowed;
};

}  // namespace farfence::channel
