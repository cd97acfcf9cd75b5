#pragma once

#include <algorithm>

#include "wire/messages.h"

namespace farfence::host {

// Adds up one donor's spells of silence, so that one that answers now and then does not stay in its grace for
// ever. They fade in ten times their length. A short run of restarts or pauses is tolerated.
class Absences {
 public:
  // While it is silent. Returns how much of its grace is used.
  Duration on_silence(Instant since, Instant now) {
    if (silent_since_ == kNever) earlier_ -= std::clamp<Duration>((since - returned_at_) / 10, {}, earlier_);
    silent_since_ = since;
    return std::max(earlier_ - kTolerated, Duration{}) + (now - since);
  }

  [[nodiscard]] bool are_a_habit() const { return earlier_ > kTolerated; }

  void on_return(Instant now) {
    if (silent_since_ == kNever) return;
    const Duration spell = std::clamp<Duration>(now - silent_since_, {}, kMostForOne);
    earlier_ = std::min(earlier_ + spell, kTolerated + wire::kDonorDownAfter);
    silent_since_ = kNever;
    returned_at_ = now;
  }

 private:
  static constexpr Duration kTolerated = 12s;
  static constexpr Duration kMostForOne = 1500ms;  // A single outage is no habit, however long it is.

  Duration earlier_{};
  Instant silent_since_ = kNever;
  Instant returned_at_{};
};

}  // namespace farfence::host
