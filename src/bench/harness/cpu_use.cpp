#include "bench/harness/cpu_use.h"

#include <ctime>
#include <filesystem>
#include <fstream>

namespace farfence::bench {

std::optional<Duration> CpuUse::of_all_threads(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::optional<Duration> CpuUse::of_added_threads(pid_t pid) {
  std::error_code gone;
  Duration total{};
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/" + std::to_string(pid) + "/task", gone)) {
    std::string name;
    int64_t nanoseconds = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> nanoseconds;
    if (name == "farfence-evict" || name == "farfence-keep") total += Duration(nanoseconds);
  }
  return gone ? std::nullopt : std::optional(total);
}

CpuUse::CpuUse(const std::vector<pid_t>& pids, Clock clock) : clock_(clock) {
  for (const pid_t pid : pids) {
    if (const auto used = clock_(pid)) used_at_start_[pid] = *used;
  }
}

std::optional<double> CpuUse::cores() const {
  std::optional<Duration> total;
  for (const auto& [pid, before] : used_at_start_) {
    if (const auto used = clock_(pid)) total = total.value_or(0s) + *used - before;
  }
  if (!total) return std::nullopt;
  return to_seconds(*total) / to_seconds(clock_now() - start_);
}

}  // namespace farfence::bench
