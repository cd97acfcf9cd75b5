#pragma once

#include <algorithm>
#include <cstdint>

namespace farfence::host {

// Whether leaving pages are worth comparing with their originals. That would cost a scan which changes every
// page an eighth of its rate. So while fewer than one in 32 prove unchanged, only a few are compared.
class ComparingOdds {
 public:
  [[nodiscard]] bool favour_next() { return credit_ > 0 || passed_over_++ % kRound < kTriedInRound; }
  void note(bool unchanged) { credit_ = std::clamp(credit_ + (unchanged ? kGain : -1), 0, kMostCredit); }

 private:
  static constexpr int kGain = 32;
  static constexpr int kMostCredit = 1024;
  static constexpr uint32_t kRound = 512;
  static constexpr uint32_t kTriedInRound = 16;  // In a row, so that they share a turn.

  int credit_ = 0;
  uint32_t passed_over_ = 0;
};

}  // namespace farfence::host
