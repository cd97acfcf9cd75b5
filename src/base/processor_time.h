#pragma once

#include <ctime>
#include <optional>

#include "base/proc_files.h"
#include "base/time.h"

namespace farfence {

// Of all its threads. Empty if it has ended.
inline std::optional<Duration> processor_time_of(int pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return std::nullopt;
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

// The part of that outside the kernel, as the kernel's ticks have sampled it.
inline std::optional<Duration> user_time_of(int pid) {
  constexpr clockid_t kKind = 3;
  constexpr clockid_t kUserOnly = 1;  // CPUCLOCK_VIRT
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime((clock & ~kKind) | kUserOnly, &used) != 0)
    return std::nullopt;
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

// Of all its threads but one. It can be a little off while that one runs.
inline std::optional<Duration> processor_time_without(int pid, int tid) {
  const uint64_t own =
      number_in("/proc/" + std::to_string(pid) + "/task/" + std::to_string(tid) + "/schedstat");
  const std::optional<Duration> all = processor_time_of(pid);
  return all && own != UINT64_MAX ? *all - Duration(own) : all;
}

}  // namespace farfence
