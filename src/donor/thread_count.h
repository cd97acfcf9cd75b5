#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace farfence::donor {

// How many threads a load needs. They share it evenly, so one of them judges for all, by its own work.
// The count rises within milliseconds, and falls by the average of a longer time.
class ThreadCount {
 public:
  static constexpr Duration kShortWindow = 4ms;
  static constexpr Duration kLongWindow = 100ms;

  // `most_busy` is the part of its time that each is to spend on requests.
  ThreadCount(size_t most, double most_busy) : most_(most), most_busy_(most_busy) {}

  // A request that took longer was held up, which more threads would not help with.
  void add_request(Duration time, size_t threads_sharing) {
    constexpr Duration kLongestRequest = 30us;
    for (Window* window : {&short_, &long_})
      window->work += std::min(time, kLongestRequest) * static_cast<int64_t>(threads_sharing);
  }

  size_t wanted(Instant now) {
    constexpr double kMargin = 0.8;  // So that a steady load keeps a steady count.
    const bool has_seen_enough = short_.work >= 1ms * static_cast<int64_t>(wanted_);
    if (has_seen_enough || now - short_.began >= kShortWindow) {
      if (const size_t needed = close(short_, most_busy_, now); needed > wanted_) {
        wanted_ = needed;
        long_ = {now};
      }
    }
    if (now - long_.began >= kLongWindow)
      wanted_ = std::min(wanted_, close(long_, kMargin * most_busy_, now));
    return wanted_;
  }

  // When to ask again, if no request comes.
  [[nodiscard]] Instant next_due() const { return wanted_ == 1 ? kNever : long_.began + kLongWindow; }

 private:
  struct Window {
    Instant began{};
    Duration work{};
  };

  size_t close(Window& window, double busy, Instant now) const {
    const double cores = to_seconds(window.work) / to_seconds(std::max<Duration>(now - window.began, 1us));
    window = {now};
    return std::clamp<size_t>(static_cast<size_t>(std::ceil(cores / busy)), 1, most_);
  }

  const size_t most_;
  const double most_busy_;
  size_t wanted_ = 1;
  Window short_;
  Window long_;
};

}  // namespace farfence::donor
