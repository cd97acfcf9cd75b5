#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/time.h"

namespace farfence::host {

// A process's processor time so far, without that of the thread `left_out` unless that is 0. Zero if it is
// not known.
using ProcessorClock = std::function<Duration(int pid, int left_out)>;

// The processor time of a run whose processes come and go.
class ProcessorUse {
 public:
  // Since the last call, by those that were named then too.
  Duration take(const ProcessorClock& clock, const std::vector<int>& pids) {
    std::map<int, Duration> before;
    before.swap(totals_);
    Duration used{};
    for (const int pid : pids) {
      const Duration total = totals_[pid] = clock(pid, 0);
      if (before.contains(pid) && total > before[pid]) used += total - before[pid];
    }
    return used;
  }

 private:
  std::map<int, Duration> totals_;
};

}  // namespace farfence::host
