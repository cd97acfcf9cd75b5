#pragma once

#include <ctime>
#include <optional>

#include "base/time.h"

namespace farfence {

// Of all its threads. Empty if it has ended.
inline std::optional<Duration> processor_time_of(int pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return std::nullopt;
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

}  // namespace farfence
