#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// How long a call has waited for donors that get nothing done.
class Standstill {
 public:
  // However many donors have yet to be found mute.
  static constexpr Duration kLongest = 37s;

  // A long gap between steps is a pause of this daemon's, and says nothing of the donors.
  void step(Instant now) {
    const Duration gap = now - std::exchange(stepped_at_, now).value_or(now);
    pause_ = std::max<Duration>(gap - 1s, {});
    waited_ += gap - pause_;
  }
  // Once after each step, for the start of another wait of the same call, which the pause must not use up.
  void discount_pause(Instant& since) const {
    if (since < stepped_at_) since = std::min(since + pause_, *stepped_at_);
  }
  void end() { waited_ = {}; }
  [[nodiscard]] bool too_long() const { return waited_ >= kLongest; }

 private:
  std::optional<Instant> stepped_at_;
  Duration pause_{};  // Before the last step.
  Duration waited_{};
};

}  // namespace farfence::host
