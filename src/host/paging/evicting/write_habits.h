#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "base/mapping.h"
#include "host/paging/evicting/write_sites.h"

namespace farfence::host {

// Guesses which pages a process will write after it has missed them with a read. Mapping those writable
// spares each a second fault. They are then dirty, so a wrong guess costs a write-back and can lose nothing.
//
// Some pages are told by who missed them: see WriteSites. Of the others, one that is mapped protected is a
// trial, which ends when it leaves, written or not. Pages are of one kind if their own last trials ended
// alike, and those of their neighbours did too. A kind is guessed at while most of its trials end in a write,
// but a few of its pages are always tried. See journal/writes.md.
class WriteHabits {
 public:
  // These three need no lock.
  void anticipate(Page page) const {
    __builtin_prefetch(&note_on(page), 1);
    __builtin_prefetch(&leaning_of(page));
  }
  // For a page that a thread has missed, and is not known to write. A site of zero is unknown.
  bool expects_write(Page page, uint64_t site = 0) {
    const auto verdict = site == 0 ? WriteSites::Verdict::no_sign : sites_.on_miss(site, page);
    if (verdict != WriteSites::Verdict::no_sign) return verdict == WriteSites::Verdict::writes;
    Note note = note_on(page).load(kRelaxed);
    note.kind = (note.last_trial * kLeanings) + leaning_of(page).load(kRelaxed);
    const bool guess =
        written_share_[note.kind].load(kRelaxed) > kWorthGuessing && ++guesses_ % kOneTrialIn != 0;
    note.on_trial = !guess;
    note_on(page).store(note, kRelaxed);
    return guess;
  }
  void on_first_write(Page page) { sites_.on_first_write(page); }

  void on_departure(Page page, bool dirty) {
    const Note note = note_on(page).load(kRelaxed);
    if (!note.on_trial) return;
    const float share = written_share_[note.kind].load(kRelaxed);
    const float change = ((dirty ? 1.0F : 0.0F) - share) / kTrialsRemembered;
    if (std::abs(change) > kNegligible) written_share_[note.kind].store(share + change, kRelaxed);
    note_on(page).store({.last_trial = dirty ? kWritten : kUnwritten}, kRelaxed);
    const int leaning = leaning_of(page).load(kRelaxed) + (dirty ? 1 : -1);
    if (leaning >= 0 && leaning < kLeanings) leaning_of(page).store(leaning, kRelaxed);
  }

  void forget() {
    for (std::atomic<float>& share : written_share_) share.store(0, kRelaxed);
    sites_.forget();
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr uint8_t kUntried = 0, kUnwritten = 1, kWritten = 2;
  static constexpr int kLeanings = 4;
  static constexpr uint32_t kNeighbours = 64;
  static constexpr float kWorthGuessing = 0.5;
  static constexpr float kTrialsRemembered = 64;
  static constexpr float kNegligible = 1e-4;  // Not worth a cache miss in every worker.
  static constexpr uint32_t kOneTrialIn = 16;

  struct Note {
    uint8_t last_trial : 2 = kUntried;
    bool on_trial : 1 = false;
    uint8_t kind : 4 = 0;  // As it was when the trial began.
  };

  [[nodiscard]] std::atomic<Note>& note_on(Page page) const { return notes_.as<std::atomic<Note>>()[page]; }
  // Rises with each trial nearby that ends in a write, and falls with the others.
  [[nodiscard]] std::atomic<uint8_t>& leaning_of(Page page) const {
    return leanings_.as<std::atomic<uint8_t>>()[page / kNeighbours];
  }

  Mapping notes_ = Mapping::zeroed(kArenaPages * sizeof(Note));
  Mapping leanings_ = Mapping::zeroed(kArenaPages / kNeighbours);
  WriteSites sites_;
  alignas(64) std::array<std::atomic<float>, (kWritten + 1) * size_t{kLeanings}> written_share_{};
  std::atomic<uint32_t> guesses_ = 0;
};

}  // namespace farfence::host
