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

  // `most_busy` is the part of its time that each is to spend on requests. Other work needs cores too, so any
  // beyond `most_at_ease` come only once the rest are nearly always busy.
  ThreadCount(size_t most, double most_busy, size_t most_at_ease = SIZE_MAX)
      : most_(most), most_busy_(most_busy), most_at_ease_(most_at_ease) {}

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
      if (const size_t needed = close(short_, 1, now); needed > wanted_) {
        wanted_ = needed;
        long_ = {now};
      }
    }
    if (now - long_.began >= kLongWindow) wanted_ = std::min(wanted_, close(long_, kMargin, now));
    return wanted_;
  }

  // When to ask again, if no request comes.
  [[nodiscard]] Instant next_due() const { return wanted_ == 1 ? kNever : long_.began + kLongWindow; }

 private:
  struct Window {
    Instant began{};
    Duration work{};
  };

  size_t close(Window& window, double margin, Instant now) const {
    constexpr double kNearlyAlways = 0.85;
    const double cores = to_seconds(window.work) / to_seconds(std::max<Duration>(now - window.began, 1us));
    window = {now};
    const auto threads_at = [&](double busy) {
      return static_cast<size_t>(std::ceil(cores / margin / busy));
    };
    return std::clamp<size_t>(
        std::max(std::min(threads_at(most_busy_), most_at_ease_), threads_at(kNearlyAlways)), 1, most_);
  }

  const size_t most_;
  const double most_busy_;
  const size_t most_at_ease_;
  size_t wanted_ = 1;
  Window short_;
  Window long_;
};

}  // namespace farfence::donor
