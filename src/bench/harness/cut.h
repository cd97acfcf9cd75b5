#pragma once

#include <sys/types.h>

#include <vector>

#include "base/fd.h"

namespace farfence::bench {

// While this lasts, whatever is sent to one process's UDP sockets is lost. The process runs on, and senders
// are told nothing. Filters on its own sockets do that, so the machine's packet filter is left alone.
class Cut {
 public:
  explicit Cut(pid_t pid);
  Cut(const Cut&) = delete;
  Cut& operator=(const Cut&) = delete;
  ~Cut();

 private:
  std::vector<Fd> sockets_;
};

}  // namespace farfence::bench
