#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "host/paging/stalls.h"

namespace farfence::host {

// Some of a process's faults, as long as they were for its threads.
struct TimedFaults {
  static constexpr Duration kLongest = 10ms;  // One long stall says nothing of the other faults.

  void add(Duration time) {
    ++count;
    sum += std::min(time, kLongest);
  }

  int64_t count = 0;
  Duration sum{};
};

// Finds a process's *trip*: the part of each fault that the daemon cannot time, in the kernel and in waking
// threads. That is ten microseconds on one machine and hundreds on another. So the waits that were counted
// are compared with those that threads have really had.
class TripEstimate {
 public:
  // Since the process began.
  struct Totals {
    uint64_t faults = 0;
    uint64_t sleeps = 0;  // Of those. Threads have spun through the others.
    Duration counted{};   // For all, with their trips.
  };

  // The timed faults are among those since the last call.
  Duration review(const Totals& totals, const TimedFaults& spins, const TimedFaults& sleeps) {
    if (spins.count != 0) spin_ = blend(spin_.value_or(spins.sum / spins.count), spins);
    if (sleeps.count != 0) sleep_ = blend(sleep_.value_or(sleeps.sum / sleeps.count), sleeps);
    const std::optional<Totals> before = std::exchange(last_, totals);
    if (!before || totals.faults - before->faults - 1 >= kMostFaults) return trip_;
    const auto faults = static_cast<int64_t>(totals.faults - before->faults);
    const int64_t slept = std::min(static_cast<int64_t>(totals.sleeps - before->sleeps), faults);
    const Duration each = (totals.counted - before->counted) / faults;
    const Duration uncounted =
        (faults - slept) * (spin_.value_or(each) - each) + slept * (sleep_.value_or(each) - each);
    return trip_ = std::clamp(blend(trip_, {faults, faults * trip_ + uncounted}), kLeastTrip, kLongestTrip);
  }

 private:
  static constexpr uint64_t kMostFaults = 1 << 28;  // The process can change their count.
  static constexpr Duration kLeastTrip = 5us;
  static constexpr Duration kLongestTrip = 2ms;

  // The old mean weighs as much as a few new times.
  static Duration blend(Duration mean, const TimedFaults& timed) {
    constexpr int64_t kWeight = 32;
    return (kWeight * mean + timed.sum) / (kWeight + timed.count);
  }

  std::optional<Totals> last_;
  std::optional<Duration> spin_;  // Means.
  std::optional<Duration> sleep_;
  Duration trip_ = kUsualTrip;
};

}  // namespace farfence::host
