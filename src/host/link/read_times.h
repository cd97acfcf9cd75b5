#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace farfence::host {

// How long one donor takes over services' reads, from the request until the host has the page. All of a
// host's processes feed it. Safe for any thread: a lost race costs one sample.
class ReadTimes {
 public:
  // A wait for longer than this is unusual, so the other copy is worth asking. It is about the p99 of a quiet
  // machine. The true p99 of a busy one is made of the very stalls that a second read is to go around.
  [[nodiscard]] Duration unusual() const { return kTimesMedian * median_.load(kRelaxed); }
  // Whether it has answered a read that was asked after this. An earlier one is then lost, and in no queue.
  [[nodiscard]] bool has_overtaken(Instant asked) const { return answered_up_to_.load(kRelaxed) > asked; }

  // If it was repeated, or slow enough for another copy to be asked early, either donor may have answered.
  void add(Instant asked, Instant arrived, bool asked_once) {
    const Duration median = median_.load(kRelaxed);
    const Duration step = median / kSamplesToFollow;
    median_.store(std::max(arrived - asked > median ? median + step : median - step, kLeast), kRelaxed);
    if (asked_once && arrived - asked < unusual() && !has_overtaken(asked))
      answered_up_to_.store(asked, kRelaxed);
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr int kTimesMedian = 3;
  static constexpr int kSamplesToFollow = 32;
  static constexpr Duration kLeast = 5us;

  std::atomic<Duration> median_{250us};
  std::atomic<Instant> answered_up_to_{};
};

}  // namespace farfence::host
