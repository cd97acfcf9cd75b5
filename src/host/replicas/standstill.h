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
    waited_ += std::min<Duration>(now - std::exchange(stepped_at_, now).value_or(now), 1s);
  }
  void end() { waited_ = {}; }
  [[nodiscard]] bool too_long() const { return waited_ >= kLongest; }

 private:
  std::optional<Instant> stepped_at_;
  Duration waited_{};
};

}  // namespace farfence::host
