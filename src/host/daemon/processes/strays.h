#pragma once

#include <mutex>
#include <vector>

#include "host/daemon/arena/userfault.h"

namespace farfence::host {

// Children of fork that have far memory and will never have a partition. Closing their userfaultfds would
// show them zeros, and ignoring them would hang a parent that waits. So their absent pages raise SIGBUS.
class Strays {
 public:
  // From any thread.
  void add(Fd userfaultfd, uint64_t arena_address);
  // From one thread. Returns whether any is left.
  bool refuse_faults();

 private:
  struct Stray {
    Userfault arena;
    uint64_t arena_address;
  };

  std::mutex mutex_;
  std::vector<Stray> added_;
  std::vector<Stray> strays_;
};

}  // namespace farfence::host
