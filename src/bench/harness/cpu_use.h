#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"

namespace farfence::bench {

// The CPU time that some processes use from now on.
class CpuUse {
 public:
  explicit CpuUse(const std::vector<pid_t>& pids);

  // The mean over the time so far, of those that still live. Nothing if none does.
  [[nodiscard]] std::optional<double> cores() const;

 private:
  Instant start_ = clock_now();
  std::map<pid_t, Duration> used_at_start_;
};

}  // namespace farfence::bench
