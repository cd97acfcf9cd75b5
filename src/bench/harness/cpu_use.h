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

  // Those that are new count from their birth.
  void add(const std::vector<pid_t>& pids);
  // The mean over the time so far, of those that still live. Nothing if none does.
  [[nodiscard]] std::optional<double> cores() const;

 private:
  Clock clock_;
  Instant start_ = clock_now();
  std::map<pid_t, Duration> used_at_start_;
};

// The time from now on in which this machine's CPUs have work, and the hypervisor runs something else.
class StolenTime {
 public:
  // The mean so far.
  [[nodiscard]] double cores() const {
    return to_seconds(total() - before_) / to_seconds(clock_now() - start_);
  }

 private:
  static Duration total();

  Instant start_ = clock_now();
  Duration before_ = total();
};

// All that far memory burns from now on: the daemons, and the threads that it adds to some programs.
class FarCpuUse {
 public:
  FarCpuUse(const std::vector<pid_t>& daemons, const std::vector<pid_t>& programs)
      : daemons_(daemons), added_(programs, CpuUse::of_added_threads) {}

  [[nodiscard]] double cores() const { return daemons_.cores().value_or(0) + added_.cores().value_or(0); }

 private:
  CpuUse daemons_;
  CpuUse added_;
};

}  // namespace farfence::bench
