#pragma once

#include <cmath>

#include "base/dice.h"

namespace farfence::bench {

// Draws ranks from zero up, in proportion to 1 / (rank + 1)^exponent. Each rank's weight is taken as the
// integral around it, which gives the first a tenth too much at most. The exponent is below 1, and 0 is
// uniform.
class Zipf {
 public:
  Zipf(uint32_t count, double exponent)
      : count_(count),
        power_(1 - exponent),
        low_(std::pow(0.5, power_)),
        high_(std::pow(count + 0.5, power_)) {}

  uint32_t draw(Dice& dice) const {
    if (power_ == 1) return dice.below(count_);
    const double position = std::pow(low_ + (dice.fraction() * (high_ - low_)), 1 / power_);
    return std::min(static_cast<uint32_t>(position - 0.5), count_ - 1);
  }

 private:
  uint32_t count_;
  double power_;
  double low_;
  double high_;
};

// From a rank to a place, one to one, so that popular items lie among the rest.
constexpr uint32_t scatter(uint32_t rank, uint32_t count) {
  constexpr uint64_t kPrimeAboveAnyCount = 2'654'435'761;
  return rank * kPrimeAboveAnyCount % count;
}

}  // namespace farfence::bench
