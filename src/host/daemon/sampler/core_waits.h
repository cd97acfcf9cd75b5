#pragma once

#include <map>
#include <optional>

#include "base/time.h"

namespace farfence::host {

// How long a process's own threads have been ready to run, and have had no core.
class CoreWaits {
 public:
  // What has been added since the last look. Of many threads it reads a few in turn, so theirs comes late.
  // In a process that is older than the daemon, each thread counts only from its first reading.
  Duration look(int pid, bool is_older);

 private:
  struct Thread {
    std::optional<Duration> waited;
    bool is_evictor = false;
  };

  std::map<int, Thread> threads_;
  int last_read_ = 0;
};

}  // namespace farfence::host
