#pragma once

#include <algorithm>

#include "client/os/kernel.h"

namespace farfence::client {

// How long one order's moves took, in ticks. Only scattered ones count, since a run shares its flush.
struct MoveTimes {
  // No move takes this long unless it waits for other CPUs, and where interrupts are cheap hardly any does.
  static constexpr uint64_t kSlow = 16 * kTicksPerMicrosecond;
  static constexpr uint64_t kPreempted = 200 * kTicksPerMicrosecond;

  void add(uint64_t ticks) {
    ++(ticks < kSlow ? quick : slow);
    if (ticks >= kSlow) slow_ticks += std::min(ticks, kPreempted);
  }

  uint32_t quick = 0;
  uint32_t slow = 0;
  uint64_t slow_ticks = 0;
};

// Whether pauses pay: see channel/pause.h. They begin once slow moves have kept about a core busy for a
// while. They end when moves have become too few for that, or if threads run on regardless. See
// journal/pauses.md.
class PauseJudge {
 public:
  [[nodiscard]] bool wants_pauses() const { return wanted_; }

  struct OrdersPause {
    bool wanted = false;
    bool made = false;
  };
  void note_order(const MoveTimes& moves, OrdersPause pause, uint64_t now) {
    if (!pause.made && moves.slow != 0) slow_move_ = ((7 * slow_move_) + (moves.slow_ticks / moves.slow)) / 8;
    cost_ += pause.made ? (moves.quick + moves.slow) * slow_move_ : moves.slow_ticks;
    // The orders of a small quota may be too short for a pause.
    if (pause.made || (pause.wanted && moves.slow > kMovesOfProbes))
      doubt_ = moves.quick < 2 * moves.slow ? doubt_ + 1 : doubt_ - std::min(doubt_, 1U);
    if (doubt_ > kMostDoubt) {
      doubt_ = 0;
      wanted_ = false;
      next_try_ = now + kBetweenTries;
    }
    if (const uint64_t length = now - std::min(now, since_); length >= kWindow) {
      wanted_ = now >= next_try_ && cost_ > (wanted_ ? length / 2 : length);
      cost_ = 0;
      since_ = now;
    }
  }

 private:
  static constexpr uint64_t kWindow = 50'000 * kTicksPerMicrosecond;
  static constexpr uint64_t kBetweenTries = 1'000'000 * kTicksPerMicrosecond;
  static constexpr uint32_t kMostDoubt = 16;  // The first pauses meet the last orders of assistants.
  static constexpr uint32_t kMovesOfProbes = 8;

  bool wanted_ = false;
  uint64_t since_ = 0;
  uint64_t cost_ = 0;       // Of the moves since then, had there been no pause.
  uint64_t slow_move_ = 0;  // The usual time of one.
  uint32_t doubt_ = 0;      // Rises with each pause that was of little use, and falls with the others.
  uint64_t next_try_ = 0;
};

}  // namespace farfence::client
