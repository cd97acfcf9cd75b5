#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// How long a donor has answered nothing, after answering all the time. Of such a donor the host has seen
// every hesitation, so a few milliseconds without an answer say as much as a long silence of an idle one.
class Lull {
 public:
  // With the count of all its answers to reads and writes.
  void look(uint64_t answers, bool is_awaited, Instant now) {
    constexpr Duration kPeriod = 500ms;
    constexpr Duration kLongestUsualGap = 5ms;
    const bool has_answered = std::exchange(answers_, answers) != answers;
    if (has_answered || !is_awaited || since_ == kNever) since_ = is_awaited ? now : kNever;
    if (now - period_began_ < kPeriod) return;
    const uint64_t in_period = answers - std::exchange(answers_before_period_, answers);
    was_busy_ = std::cmp_greater(in_period, (now - std::exchange(period_began_, now)) / kLongestUsualGap);
  }

  // Never, if there is none.
  [[nodiscard]] Instant since() const { return was_busy_ ? since_ : kNever; }

 private:
  uint64_t answers_ = 0;
  Instant since_ = kNever;
  Instant period_began_{};
  uint64_t answers_before_period_ = 0;
  bool was_busy_ = false;  // In the last period.
};

}  // namespace farfence::host
