#pragma once

#include <algorithm>
#include <array>

#include "base/geometry.h"
#include "base/mapping.h"

namespace farfence::host {

// Guesses which pages a process will write after it has missed them with a read. Mapping those writable
// spares each a second fault. They are then dirty, so a wrong guess costs a write-back and can lose nothing.
//
// A page that is mapped protected is a trial, which ends when it leaves, written or not. Pages are of one
// kind if their own last trials ended alike, and those of their neighbours did too. A kind is guessed at
// while most of its trials end in a write, but a few of its pages are always tried. See journal/writes.md.
class WriteHabits {
 public:
  // For a page that a thread has missed with a read.
  bool expects_write(Page page) {
    Note& note = notes_.as<Note>()[page];
    const uint8_t kind = (note.last_trial * kLeanings) + leaning_of(page);
    const bool guess = written_share_[kind] > kWorthGuessing && ++guesses_ % kOneTrialIn != 0;
    note.on_trial = !guess;
    note.kind = kind;
    return guess;
  }

  void on_departure(Page page, bool dirty) {
    Note& note = notes_.as<Note>()[page];
    if (!note.on_trial) return;
    float& share = written_share_[note.kind];
    share += ((dirty ? 1.0F : 0.0F) - share) / kTrialsRemembered;
    note = {.last_trial = dirty ? kWritten : kUnwritten};
    uint8_t& leaning = leaning_of(page);
    leaning = std::clamp(leaning + (dirty ? 1 : -1), 0, kLeanings - 1);
  }

  void forget() { written_share_ = {}; }

 private:
  static constexpr uint8_t kUntried = 0, kUnwritten = 1, kWritten = 2;
  static constexpr int kLeanings = 4;
  static constexpr uint32_t kNeighbours = 64;
  static constexpr float kWorthGuessing = 0.5;
  static constexpr float kTrialsRemembered = 64;
  static constexpr uint32_t kOneTrialIn = 16;

  struct Note {
    uint8_t last_trial : 2 = kUntried;
    bool on_trial : 1 = false;
    uint8_t kind : 4 = 0;  // As it was when the trial began.
  };

  // Rises with each trial nearby that ends in a write, and falls with the others.
  uint8_t& leaning_of(Page page) { return leanings_.as<uint8_t>()[page / kNeighbours]; }

  Mapping notes_ = Mapping::zeroed(kArenaPages * sizeof(Note));
  Mapping leanings_ = Mapping::zeroed(kArenaPages / kNeighbours);
  std::array<float, (kWritten + 1) * size_t{kLeanings}> written_share_{};
  uint32_t guesses_ = 0;
};

}  // namespace farfence::host
