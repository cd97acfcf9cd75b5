#include "bench/harness/cpu_use.h"

#include <fmt/core.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "base/processor_time.h"
#include "bench/harness/process.h"

namespace farfence::bench {

std::optional<Duration> CpuUse::of_all_threads(pid_t pid) { return processor_time_of(pid); }

std::optional<Duration> CpuUse::of_added_threads(pid_t pid) {
  std::optional<Duration> total;
  for (const pid_t thread : threads_of(pid)) {
    const std::filesystem::path folder = fmt::format("/proc/{}/task/{}", pid, thread);
    std::string name;
    int64_t nanoseconds = 0;
    std::ifstream(folder / "comm") >> name;
    if (name.starts_with("farfence-") && name != "farfence-bench")
      std::ifstream(folder / "schedstat") >> nanoseconds;
    total = total.value_or(0s) + Duration(nanoseconds);
  }
  return total;
}

CpuUse::CpuUse(const std::vector<pid_t>& pids, Clock clock) : clock_(clock) {
  for (const pid_t pid : pids) {
    if (const auto used = clock_(pid)) used_at_start_[pid] = *used;
  }
}

void CpuUse::add(const std::vector<pid_t>& pids) {
  for (const pid_t pid : pids) used_at_start_.try_emplace(pid);
}

std::optional<double> CpuUse::cores() const {
  std::optional<Duration> total;
  for (const auto& [pid, before] : used_at_start_) {
    if (const auto used = clock_(pid)) total = total.value_or(0s) + *used - before;
  }
  if (!total) return std::nullopt;
  return to_seconds(*total) / to_seconds(clock_now() - start_);
}

Duration StolenTime::total() {
  constexpr int kStealColumn = 8;
  std::ifstream stat("/proc/stat");
  std::string label;
  int64_t ticks = 0;
  stat >> label;
  for (int column = 0; column < kStealColumn; ++column) stat >> ticks;
  return Duration(1s) / sysconf(_SC_CLK_TCK) * ticks;
}

}  // namespace farfence::bench
