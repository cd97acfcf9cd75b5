// How a daemon's thread waits for its sockets and its next deadline.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>

#include "base/time.h"

namespace farfence::net {

inline constexpr size_t kMaxWaitedFds = 32;

// Waits until one of `fds` is readable or has hung up, the deadline (which may be kNever) passes, or a signal
// is handled. Bit i of the result is set if fds[i] is ready. Negative descriptors are skipped.
// Sleeps with the least timer slack, and spins instead if the deadline is nearer than a wake-up would take.
uint32_t wait_readable(std::span<const int> fds, Instant deadline);

inline uint32_t wait_readable(std::initializer_list<int> fds, Instant deadline) {
  return wait_readable(std::span(fds), deadline);
}

}  // namespace farfence::net
