#pragma once

#include <utility>

#include "client/evictor/doorbell.h"
#include "client/evictor/pause_judge.h"
#include "client/evictor/word_lock.h"

namespace farfence::client {

// The evictors' side of channel/pause.h.
class Pauses {
 public:
  // Spans one order's moves, and pauses the process meanwhile if that pays.
  class Moves {
   public:
    Moves(Pauses& pauses, channel::Pause& pause, size_t count) : pauses_(pauses), pause_(pause) {
      if (count < kLeastMoves || !pause.wanted) return;
      // Two evictors that moved at once would interrupt each other.
      for (uint32_t edges = 0; (edges = pause.edges.fetch_or(1)) % 2 != 0;) sleep_while(pause.edges, edges);
      paused_ = in_pause_ = true;
    }
    Moves(const Moves&) = delete;

    ~Moves() {
      resume();
      const WordLock lock(pauses_.judging_);
      pauses_.judge_.note_order(times_, {.wanted = pause_.wanted, .made = paused_}, __rdtsc());
      if (const uint32_t count = times_.quick + times_.slow)
        pauses_.ticks_for_move_ = times_.slow_ticks / count;
      if (const bool wanted = pause_.allowed && pauses_.judge_.wants_pauses(); pause_.wanted != wanted)
        pause_.wanted = wanted;
    }

    void time(uint32_t pages, const auto& move) {
      const uint64_t began = __rdtsc();
      move();
      if (pages <= kMostScatteredPages) times_.add(__rdtsc() - began);
      if (times_.slow > kMostSlowMoves + (times_.quick / 2)) resume();
    }

   private:
    static constexpr size_t kLeastMoves = 24;
    static constexpr uint32_t kMostScatteredPages = 8;
    static constexpr uint32_t kMostSlowMoves = 20;  // Threads that miss often have all stopped by then.

    void resume() {
      if (!std::exchange(in_pause_, false)) return;
      publish(pause_.edges, pause_.edges + 1);
      ring_doorbell(pauses_.doorbell_);
    }

    Pauses& pauses_;
    channel::Pause& pause_;
    bool paused_ = false;
    bool in_pause_ = false;
    MoveTimes times_;
  };

  // How long a scattered move has lately taken.
  [[nodiscard]] uint64_t ticks_for_move() const { return ticks_for_move_; }

  // Also in a child of fork, which has none of the threads.
  void open(int doorbell) {
    doorbell_ = doorbell;
    judging_ = 0;
    judge_ = {};
  }

 private:
  int doorbell_ = -1;
  Word judging_ = 0;
  PauseJudge judge_;
  std::atomic<uint64_t> ticks_for_move_ = 0;
};

}  // namespace farfence::client
