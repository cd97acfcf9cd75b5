#pragma once

#include "client/os/kernel.h"

namespace farfence::client {

// Its holder runs no signal handler, so that what it guards is as atomic to the program as a system call:
// a handler may call mmap or fork, or jump away.
class Mutex {
 public:
  void lock();
  void unlock();

  // For a holder that may wait long: lets in the signals that have no handler, so that Ctrl-C still works.
  void admit_unhandled_signals() const;

 private:
  enum State : uint32_t { unheld, held, contended };

  Word state_ = unheld;
  uint64_t holders_mask_ = 0;
};

}  // namespace farfence::client
