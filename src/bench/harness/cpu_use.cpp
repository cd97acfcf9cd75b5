#include "bench/harness/cpu_use.h"

#include <ctime>

namespace farfence::bench {
namespace {

std::optional<Duration> cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

CpuUse::CpuUse(const std::vector<pid_t>& pids) {
  for (const pid_t pid : pids) {
    if (const auto used = cpu_time(pid)) used_at_start_[pid] = *used;
  }
}

std::optional<double> CpuUse::cores() const {
  std::optional<Duration> total;
  for (const auto& [pid, before] : used_at_start_) {
    if (const auto used = cpu_time(pid)) total = total.value_or(0s) + *used - before;
  }
  if (!total) return std::nullopt;
  return to_seconds(*total) / to_seconds(clock_now() - start_);
}

}  // namespace farfence::bench
