#pragma once

#include <cstdint>

#include "base/time.h"

namespace farfence::host {

// How fast a partition has lately given up frames.
class Turnover {
 public:
  void add(uint64_t frames) { recent_ += frames; }

  void advance(Instant now) {
    const int64_t halvings = (now - halved_at_) / kHalfLife;
    if (halvings <= 0) return;
    recent_ = halvings < 64 ? recent_ >> halvings : 0;
    halved_at_ += halvings * kHalfLife;
    per_half_life_ = recent_;
  }

  [[nodiscard]] uint64_t frames_in(Duration time) const { return per_half_life_ * time / kHalfLife; }

 private:
  static constexpr Duration kHalfLife = 20ms;

  uint64_t recent_ = 0;
  uint64_t per_half_life_ = 0;
  Instant halved_at_{};
};

}  // namespace farfence::host
