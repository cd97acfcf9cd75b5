#pragma once

#include <cstdint>

namespace farfence {

// A one-to-one mix of all 64 bits (the SplitMix64 finaliser).
constexpr uint64_t scramble(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Repeatable random numbers that cost nothing to seed. Not for secrets.
class Dice {
 public:
  constexpr explicit Dice(uint64_t seed, uint64_t stream = 0) : state_(scramble(scramble(seed) + stream)) {}

  constexpr uint64_t next() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  constexpr uint64_t below(uint32_t bound) { return ((next() >> 32) * bound) >> 32; }
  // In [0, 1).
  constexpr double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  constexpr bool chance(double probability) { return fraction() < probability; }

 private:
  uint64_t state_;
};

}  // namespace farfence
