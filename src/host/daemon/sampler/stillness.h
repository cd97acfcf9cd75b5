#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace farfence::host {

// Since when something has been awaited, with no change in a count of its progress.
struct Stillness {
  uint64_t count = 0;
  Instant since = kNever;

  // The clock is read last. A look may be held up, and must not date a wait from before it began.
  void observe(bool awaited, uint64_t progress) {
    const bool moved = std::exchange(count, progress) != progress;
    since = !awaited ? kNever : moved ? clock_now() : std::min(since, clock_now());
  }
  [[nodiscard]] Instant since_if_still(uint64_t progress) const { return progress == count ? since : kNever; }
};

}  // namespace farfence::host
