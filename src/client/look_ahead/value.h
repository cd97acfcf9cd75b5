// What a look computes with. Absent data is unknown, and so is whatever depends on it.
#pragma once

#include <cstdint>

namespace farfence::client::look {

template <typename T>
struct Partly {
  static constexpr Partly none() { return {0, static_cast<T>(~T{0})}; }

  template <typename Other>
  [[nodiscard]] constexpr Partly<Other> as() const {
    return {static_cast<Other>(bits), static_cast<Other>(unknown)};
  }

  T bits = 0;
  T unknown = 0;  // Which of `bits` mean nothing.
};

using Value = Partly<uint64_t>;

// As `lahf` and `seto` leave them in ax. The two lie apart, or a load of one would wait for a store to the
// other.
struct Flags {
  static constexpr Flags none() { return {0, UINT16_MAX}; }

  alignas(8) uint16_t bits = 0;
  alignas(8) uint16_t unknown = 0;
};
inline constexpr uint16_t kOverflow = 1, kCarry = 1 << 8, kParity = 1 << 10, kZero = 1 << 14, kSign = 1 << 15;

// A place for 64 bits. The general registers come first, in the processor's order.
using Slot = uint8_t;
inline constexpr Slot kRax = 0, kRcx = 1, kRdx = 2, kRsp = 4, kRbp = 5, kRsi = 6, kRdi = 7;
inline constexpr Slot kGeneralRegisters = 16;
inline constexpr Slot kZeros = 16, kUnknown = 17, kThreadBase = 18;  // Nothing writes to these.
inline constexpr Slot kUnused = 19;                                  // Nothing reads this.
inline constexpr Slot kFirstTemporary = 20;
inline constexpr Slot kFirstVector = 64;  // Each vector register has two, for its lower 128 bits.
inline constexpr Slot kVectorRegisters = 32;

}  // namespace farfence::client::look
