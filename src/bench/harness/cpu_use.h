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
  using Clock = std::optional<Duration> (*)(pid_t);
  static std::optional<Duration> of_all_threads(pid_t pid);
  // Those that far memory adds to a program.
  static std::optional<Duration> of_added_threads(pid_t pid);

  explicit CpuUse(const std::vector<pid_t>& pids, Clock clock = of_all_threads);

  // The mean over the time so far, of those that still live. Nothing if none does.
  [[nodiscard]] std::optional<double> cores() const;

 private:
  Clock clock_;
  Instant start_ = clock_now();
  std::map<pid_t, Duration> used_at_start_;
};

}  // namespace farfence::bench
