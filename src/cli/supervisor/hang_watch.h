#pragma once

#include <sys/types.h>

#include <map>
#include <utility>

#include "base/running_clock.h"

namespace farfence::cli {

// Tells a daemon that hangs from one that lacks a core, which its successor would lack too.
class HangWatch {
 public:
  static constexpr Duration kLookEvery = 100ms;
  static constexpr Duration kPatience = 1400ms;

  // For each of its threads that wants a core, how long it has had one.
  using Runners = std::map<pid_t, Duration>;
  static Runners runners_of(pid_t process);

  // `well_at` is the daemon's last word. `runners` is asked only while that is old.
  template <typename GetRunners>
  [[nodiscard]] bool hangs(Instant well_at, Instant now, GetRunners runners) {
    now = clock_.read(now);
    const Duration gap = now - std::exchange(looked_at_, now);
    if (std::exchange(well_at_, well_at) != well_at) {
      heard_at_ = now;
      excused_ = {};
      runners_.clear();
    }
    if (now - heard_at_ >= kOld) excused_ += time_without_a_core(runners(), gap);
    return now - heard_at_ - std::min(excused_, kLongestExcuse) >= patience_at(now);
  }
  // The daemon was probably paused too. Its threads' sleeps stood still meanwhile, so the wait begins again.
  void on_resume() { well_at_ = kNever; }
  // Perhaps the step was only slow, and the successor must take it too. So that one gets twice as long.
  void on_kill() {
    doublings_ = doublings_at(looked_at_) + 1;
    killed_at_ = looked_at_;
  }

 private:
  static constexpr Duration kOld = 300ms;
  static constexpr Duration kLongestExcuse = 30s;

  [[nodiscard]] int64_t doublings_at(Instant now) const {
    constexpr Duration kDoublingLasts = 10min;
    return std::max<int64_t>(doublings_ - ((now - killed_at_) / kDoublingLasts), 0);
  }
  [[nodiscard]] Duration patience_at(Instant now) const {
    return kPatience * (int64_t{1} << doublings_at(now));
  }
  Duration time_without_a_core(Runners runners, Duration gap);

  RunningClock clock_{2 * kLookEvery};
  Instant well_at_ = kNever;
  Instant heard_at_;
  Instant looked_at_;
  Duration excused_{};
  Runners runners_;
  int64_t doublings_ = 0;
  Instant killed_at_;
};

}  // namespace farfence::cli
