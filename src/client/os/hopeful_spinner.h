#pragma once

#include <algorithm>

#include "client/os/kernel.h"

namespace farfence::client {

// Spins ahead of a sleep, for as long as that has lately paid. It makes no system call, since a program's own
// filter may kill for sched_yield. So it may be keeping the core from the thread that it waits for, and each
// spin in vain doubles the waits that it then sits out. For one thread at a time.
class HopefulSpinner {
 public:
  void spin_while(const Word& word, uint32_t value) {
    if (to_sit_out_ != 0) return void(--to_sit_out_);
    for (const SpinBudget spin(kMicroseconds); word == value && spin.pause();) continue;
    penalty_ = word != value ? penalty_ / 2 : std::min((2 * penalty_) + 1, kMostSatOut);
    if (word == value) to_sit_out_ = penalty_;
  }

 private:
  static constexpr uint64_t kMicroseconds = 150;  // A virtual CPU can take half of that to wake.
  static constexpr uint32_t kMostSatOut = 127;

  uint32_t penalty_ = 0;
  uint32_t to_sit_out_ = 0;
};

}  // namespace farfence::client
