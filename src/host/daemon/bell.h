#pragma once

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <concepts>

#include "base/fd.h"
#include "net/waiter.h"

namespace farfence::host {

// Returns whether the eventfd had been written to. Never blocks, even if a client has cleared O_NONBLOCK.
inline bool drain_eventfd(int fd) {
  eventfd_t count = 0;
  const iovec part{&count, sizeof count};
  return preadv2(fd, &part, 1, -1, RWF_NOWAIT) > 0;
}

inline void wake_futex(std::atomic<uint32_t>& word) { syscall(SYS_futex, &word, FUTEX_WAKE, INT32_MAX); }

// Tells one thread that it has work. Costs a system call only if that thread is asleep.
class Bell {
 public:
  [[nodiscard]] bool usable() const { return static_cast<bool>(event_); }

  void ring() {
    if (!rung_.exchange(true) && asleep_) eventfd_write(event_.get(), 1);
  }
  bool take() { return rung_.load(std::memory_order_relaxed) && rung_.exchange(false); }

  // Until then, or until the bell has rung, or one of the other descriptors is readable.
  void sleep(Instant until, std::same_as<int> auto... others) {
    asleep_ = true;
    if (!rung_ && (net::wait_readable({event_.get(), others...}, until) & 1) != 0)
      drain_eventfd(event_.get());
    asleep_ = false;
  }

 private:
  Fd event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::atomic<bool> rung_ = false;
  std::atomic<bool> asleep_ = false;
};

}  // namespace farfence::host
