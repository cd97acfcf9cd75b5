#pragma once

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// How many of the cores that this thread may use stand idle.
class IdleCores {
 public:
  // Their mean number since the last call. The kernel counts hundredths of a second, so do not call it often.
  double measure(Instant now) {
    cpu_set_t usable;
    sched_getaffinity(0, sizeof usable, &usable);
    uint64_t ticks = 0;
    std::ifstream stat("/proc/stat");  // proc_stat(5)
    std::string line;
    for (std::getline(stat, line); std::getline(stat, line) && line.starts_with("cpu");) {
      unsigned cpu = 0;
      std::array<uint64_t, 5> spent{};  // User, nice, system, idle, and idle during input or output.
      std::istringstream(line.substr(3)) >> cpu >> spent[0] >> spent[1] >> spent[2] >> spent[3] >> spent[4];
      const uint64_t idle = spent[3] + spent[4];
      const uint64_t before = std::exchange(ticks_by_cpu_[cpu], idle);
      if (CPU_ISSET(cpu, &usable)) ticks += idle - before;
    }
    while (!line.starts_with("procs_running") && std::getline(stat, line)) continue;
    std::string name;
    std::istringstream(line) >> name >> runnable_;
    const auto idle = static_cast<double>(static_cast<int64_t>(ticks));
    return idle / static_cast<double>(sysconf(_SC_CLK_TCK)) /
           to_seconds(now - std::exchange(measured_at_, now));
  }

  [[nodiscard]] Instant measured_at() const { return measured_at_; }
  // Of the whole machine, at that moment.
  [[nodiscard]] double runnable_for_each_core() const {
    return runnable_ / std::max<double>(ticks_by_cpu_.size(), 1);
  }

 private:
  double runnable_ = 0;                        // Threads.
  std::map<unsigned, uint64_t> ticks_by_cpu_;  // Apart, since the usable ones can change.
  Instant measured_at_{};
};

}  // namespace farfence::host
