#pragma once

#include <array>
#include <cstdint>

#include "base/dice.h"
#include "base/time.h"

namespace farfence::host {

// Tells the misses of a collector, a crawler or a defragmenter from those of queries, by their pace. A site
// is the instruction that faulted, or the thread if only that is known. Queries leave pauses between a site's
// misses, and housekeeping leaves none. See journal/collectors.md.
class Housekeeping {
 public:
  // Returns whether the miss is housekeeping's. `resident` is in pages.
  bool on_miss(uint16_t site, Instant now, uint64_t resident) {
    Streak& streak = streaks_[site % streaks_.size()];
    streak.misses =
        now - streak.last_miss > kPause ? streak.misses / 2 : std::min(streak.misses + 1, kLongest);
    streak.last_miss = now;
    const bool is_housekeepings = streak.misses >= kLongest / 4;
    if (now - last_miss_ > kBetweenCollections) misses_ = 0;
    if (!is_housekeepings) return false;
    last_miss_ = now;
    is_endless_ = ++misses_ > kMostPasses * resident;
    return true;
  }

  [[nodiscard]] bool is_under_way(Instant now) const { return now - last_miss_ < kEndsAfter && !is_endless_; }

 private:
  static constexpr Duration kPause = 1ms;
  static constexpr uint32_t kLongest = 256;
  static constexpr Duration kEndsAfter = 20ms;
  static constexpr Duration kBetweenCollections = 200ms;
  static constexpr uint64_t kMostPasses = 16;

  struct Streak {
    Instant last_miss;
    uint32_t misses = 0;
  };

  std::array<Streak, 256> streaks_{};
  Instant last_miss_;
  uint64_t misses_ = 0;
  bool is_endless_ = false;  // Then it is the process's real work.
};

}  // namespace farfence::host
