#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "wire/heartbeat.h"

namespace farfence::donor {

// How busy a donor is with what services' reads must share: their threads or the link, whichever is fuller.
// Hosts lean towards the less busy of two donors. They all act on news that is up to two seconds old, so it
// is averaged over much longer, or they would swing back and forth together.
class ReadLoad {
 public:
  // With the seconds for which the threads and the link have been full since the start. For one thread.
  void note(double of_threads, double of_link, Instant now) {
    const double busy = std::max(of_threads - std::exchange(of_threads_, of_threads),
                                 of_link - std::exchange(of_link_, of_link));
    const double elapsed = to_seconds(now - std::exchange(noted_at_, now));
    load_ = (load_ * kAveragedOver + busy) / (kAveragedOver + elapsed);
  }

  // See DonorInfo::read_load.
  [[nodiscard]] uint64_t for_hosts() const { return 1 + std::lround(load_ * wire::kFullLoad); }

 private:
  static constexpr double kAveragedOver = 8;  // In seconds.

  double of_threads_ = 0;
  double of_link_ = 0;
  Instant noted_at_{};
  std::atomic<double> load_ = 0;
};

}  // namespace farfence::donor
