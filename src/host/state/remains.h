// A call on a userfaultfd can wait for the lock of its process's address space, and not even a kill ends that
// wait. So a daemon can end but for such calls, which keep all its descriptors open. They can still change
// their processes' pages, and do nothing else.
#pragma once

#include <cstdint>
#include <vector>

#include "base/fd.h"

namespace farfence::host {

// What is left of such daemons.
class Remains {
 public:
  // False, and no change, unless nothing else is left of that process.
  bool add(int pid);

  [[nodiscard]] bool any() const { return !calls_.empty(); }
  void await_calls_on(int userfaultfd) const;
  // Duplicates of theirs.
  [[nodiscard]] std::vector<Fd> sockets() const;

 private:
  struct Call {
    int tid = 0;
    Fd thread;
    uint64_t userfaultfd_inode = 0;
  };

  std::vector<Call> calls_;
};

}  // namespace farfence::host
