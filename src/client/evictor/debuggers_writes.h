// A write to /proc/PID/mem holds its page without pinning it, so the page can move meanwhile. But it also
// holds the address space's lock, and an evictor that has had that lock after its moves knows that no such
// write is left.
//
// Whoever waits for the lock holds up all faults and first writes. So evictors share one wait, and the longer
// it takes the less often they ask. See journal/evictors.md.
#pragma once

#include <utility>

#include "client/os/kernel.h"

namespace farfence::client {

// Safe for all evictors at once.
class DebuggersWrites {
 public:
  // `take_lock` returns whether it had the lock. False if it has ever failed.
  template <typename TakeLock>
  bool await(TakeLock take_lock) {
    const uint32_t too_early = begun_;
    for (uint32_t ended = 0; static_cast<int32_t>((ended = ended_) - too_early) <= 0;) {
      if (asking_.exchange(true)) {
        sleep_while(ended_, ended);
        continue;
      }
      rest();
      const uint64_t began = __rdtsc();
      ++begun_;
      if (!take_lock()) failed_ = true;
      plan_rest(began);
      asking_ = false;
      ++ended_;
      wake(ended_);
    }
    return !failed_;
  }

 private:
  static constexpr uint64_t kRestFactor = 32;
  static constexpr uint64_t kLongestRestTicks = 4'000 * kTicksPerMicrosecond;
  static constexpr uint64_t kShortestRestTicks = 200 * kTicksPerMicrosecond;

  void rest() const {
    const uint64_t rested = __rdtsc() - ended_at_;
    if (rested >= rest_ticks_ || rest_ticks_ - rested < kShortestRestTicks) return;
    const timespec time{.tv_sec = 0,
                        .tv_nsec = static_cast<long>((rest_ticks_ - rested) * 1000 / kTicksPerMicrosecond)};
    sleep_while(Word(), 0, &time);
  }

  // One long wait may only mean that the thread lost its core.
  void plan_rest(uint64_t began) {
    ended_at_ = __rdtsc();
    const uint64_t before = std::exchange(last_wait_ticks_, ended_at_ - began);
    rest_ticks_ = std::min(std::min(before, last_wait_ticks_) * kRestFactor, kLongestRestTicks);
  }

  Word begun_ = 0;
  Word ended_ = 0;
  std::atomic<bool> failed_ = false;
  std::atomic<bool> asking_ = false;
  // For the thread that is asking.
  uint64_t ended_at_ = 0;
  uint64_t last_wait_ticks_ = 0;
  uint64_t rest_ticks_ = 0;
};

}  // namespace farfence::client
