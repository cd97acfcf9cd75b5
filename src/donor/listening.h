#pragma once

#include <mutex>

#include "base/time.h"

namespace farfence::donor {

// For how long a donor has run, or has heard others, without a break. What it did not hear during one is
// nobody else's silence. Safe for any thread.
class Listening {
 public:
  // Call it at each sign that there is no break.
  void note(Instant now) {
    const std::lock_guard lock(mutex_);
    if (now >= until_) since_ = now;
    until_ = now + kShortestBreak;
  }

  [[nodiscard]] Duration length(Instant now) const {
    const std::lock_guard lock(mutex_);
    return since_ < now && now < until_ ? now - since_ : Duration();
  }

  // When the last break ended, even if another has begun.
  [[nodiscard]] Instant since() const {
    const std::lock_guard lock(mutex_);
    return since_;
  }

 private:
  static constexpr Duration kShortestBreak = 3s;

  mutable std::mutex mutex_;
  Instant since_{};
  Instant until_{};
};

}  // namespace farfence::donor
