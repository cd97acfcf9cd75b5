#pragma once

#include <sys/eventfd.h>

#include "base/fd.h"
#include "base/result.h"

namespace farfence::donor {

// Wakes threads that wait for descriptors. It is readable from `set` until `clear`.
class Event {
 public:
  Event() { FARFENCE_CHECK(fd_); }

  [[nodiscard]] int fd() const { return fd_.get(); }
  void set() const { eventfd_write(fd(), 1); }
  void clear() const {
    eventfd_t count = 0;
    eventfd_read(fd(), &count);
  }

 private:
  Fd fd_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

}  // namespace farfence::donor
