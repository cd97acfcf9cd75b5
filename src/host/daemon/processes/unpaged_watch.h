// A run may start a program that cannot be paged, and no limit of the run's then holds for its memory. This
// finds those that have grown large, notes them in their runs, and tells each one's standard error once.
#pragma once

#include <map>

#include "base/side_thread.h"
#include "host/daemon/processes/processes.h"

namespace farfence::host {

// For one thread.
class UnpagedWatch {
 public:
  UnpagedWatch(const Runs& runs, const Processes& processes) : runs_(runs), processes_(processes) {}

  // Returns when to call again.
  Instant tick(Instant now);

 private:
  // A process of this machine that is large, and not paged by this daemon.
  struct Large {
    uint64_t bytes = 0;
    bool is_examined = false;  // Only at the second look, since a child of fork is soon paged.
    std::weak_ptr<Run> run;    // If it is in one of ours, and is meant to be paged.
    std::string program;
    std::string reason;
  };

  void examine(const std::vector<int>& pids);

  const Runs& runs_;
  const Processes& processes_;
  std::map<int, Large> large_;
  Lookers writers_;  // A standard error can block.
};

}  // namespace farfence::host
