#pragma once

#include <map>
#include <mutex>

#include "host/daemon/processes/processes.h"

namespace farfence::host {

// Watches from outside for waits that a partition may know nothing of, because its threads are stuck or have
// missed something: a call that has no answer, and threads that sleep in faults while none is served.
// Safe for any thread.
class WaitWatch {
 public:
  explicit WaitWatch(const Processes& processes) : processes_(processes) {}

  // Returns when to call again.
  Instant tick(Instant now);
  // The process's longest wait, of those seen here and the one that its partition reports. A process that is
  // stopped waits for nothing.
  [[nodiscard]] Wait longest(const ServedProcess& process, Wait reported, Instant now) const;

 private:
  // Since when something has been awaited, with no change in a count of its progress.
  struct Standstill {
    uint64_t count = 0;
    Instant since = kNever;

    void observe(bool awaited, uint64_t progress, Instant now);
  };
  struct Watched {
    Standstill call;
    Standstill fault;
  };

  const Processes& processes_;
  mutable std::mutex mutex_;
  std::map<int, Watched> by_pid_;
};

}  // namespace farfence::host
