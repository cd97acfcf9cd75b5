// What instructions compute, from operands of any width that may be partly unknown. Each function takes the
// flags and two operands. A bit that it calls known is the processor's, whatever the unknown ones are.
#pragma once

#include <emmintrin.h>

#include <bit>
#include <functional>
#include <limits>
#include <type_traits>

#include "client/look_ahead/value.h"

namespace farfence::client::look {

template <typename T>
inline constexpr int kWidth = std::numeric_limits<T>::digits;

template <typename T>
constexpr T all_if(bool condition) {
  return static_cast<T>(-static_cast<T>(condition));
}

// A carry spoils only higher bits.
template <typename T>
constexpr T and_above(T bits) {
  return static_cast<T>(bits | -bits);
}

template <typename T>
constexpr int64_t as_signed(T bits) {
  return static_cast<std::make_signed_t<T>>(bits);
}

// The processor itself works out the flags of these.
#define FARFENCE_WITH_FLAGS(instructions, flags, a, b)                                     \
  asm(instructions " %[second], %[first]; lahf; seto %%al"                                 \
      : "=&a"((flags).bits), [first] "+r"(a)                                               \
      : [second] "r"(b), [before] "r"((flags).bits), [carry] "i"(std::countr_zero(kCarry)) \
      : "cc")

template <typename T>
Partly<T> noting_unknown(Flags& flags, T bits, T unknown) {
  flags.unknown = all_if<uint16_t>(unknown != 0);
  return {bits, unknown};
}

// Sets the flags as `test` would. Those in `undefined` become unknown.
template <typename T>
Partly<T> tested(Flags& flags, T bits, T unknown, uint16_t undefined = 0) {
  Flags after;
  FARFENCE_WITH_FLAGS("test", after, bits, bits);
  const uint16_t sure = (bits & ~unknown) != 0 ? kZero : 0;
  flags = {after.bits, static_cast<uint16_t>((all_if<uint16_t>(unknown != 0) & ~sure) | undefined)};
  return {bits, unknown};
}

inline constexpr auto move = []<typename T>(Flags&, Partly<T>, Partly<T> b) { return b; };

inline constexpr auto add = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  flags = {};
  FARFENCE_WITH_FLAGS("add", flags, a.bits, b.bits);
  return noting_unknown(flags, a.bits, and_above<T>(a.unknown | b.unknown));
};

inline constexpr auto subtract = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  flags = {};
  FARFENCE_WITH_FLAGS("sub", flags, a.bits, b.bits);
  return noting_unknown(flags, a.bits, and_above<T>(a.unknown | b.unknown));
};

inline constexpr auto add_with_carry = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  FARFENCE_WITH_FLAGS("bt %[carry], %[before]; adc", flags, a.bits, b.bits);
  return noting_unknown(flags, a.bits, and_above<T>(a.unknown | b.unknown | ((flags.unknown & kCarry) != 0)));
};

inline constexpr auto subtract_with_borrow = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  FARFENCE_WITH_FLAGS("bt %[carry], %[before]; sbb", flags, a.bits, b.bits);
  return noting_unknown(flags, a.bits, and_above<T>(a.unknown | b.unknown | ((flags.unknown & kCarry) != 0)));
};

#undef FARFENCE_WITH_FLAGS

inline constexpr auto bit_and = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  return tested<T>(flags, a.bits & b.bits,
                   (a.unknown | b.unknown) & (a.bits | a.unknown) & (b.bits | b.unknown));
};

inline constexpr auto bit_or = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  return tested<T>(flags, a.bits | b.bits, a.unknown | b.unknown);
};

inline constexpr auto bit_xor = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  return tested<T>(flags, a.bits ^ b.bits, a.unknown | b.unknown);
};

inline constexpr auto and_not = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  return tested<T>(flags, ~a.bits & b.bits, a.unknown | b.unknown, kParity);
};

inline void keep_flags(Flags& flags, Flags before, uint16_t kept) {
  flags.bits = (flags.bits & ~kept) | (before.bits & kept);
  flags.unknown = (flags.unknown & ~kept) | (before.unknown & kept);
}

template <auto kFunction, uint16_t kKept = UINT16_MAX>
inline constexpr auto keeping = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  const Flags before = flags;
  const Partly<T> result = kFunction(flags, a, b);
  keep_flags(flags, before, kKept);
  return result;
};

inline void set_flag(Flags& flags, uint16_t flag, bool value, bool is_unknown) {
  keep_flags(flags, {all_if<uint16_t>(value), all_if<uint16_t>(is_unknown)}, flag);
}

// ---- Shifts, which move the unknown bits along.

enum class Shift : uint8_t { left, right, signed_right, around_left, around_right };

template <Shift kShift, typename T>
constexpr T shifted(T bits, int count) {
  if (kShift == Shift::left) return static_cast<T>(uint64_t{bits} << count);
  if (kShift == Shift::right) return static_cast<T>(uint64_t{bits} >> count);
  if (kShift == Shift::signed_right) return static_cast<T>(as_signed(bits) >> count);
  return kShift == Shift::around_left ? std::rotl(bits, count) : std::rotr(bits, count);
}

template <Shift kShift>
inline constexpr auto shift = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  constexpr int kCountBits = sizeof(T) == 8 ? 63 : 31;
  const int count = b.bits & kCountBits;
  if ((b.unknown & kCountBits) != 0) return noting_unknown<T>(flags, 0, all_if<T>(true));
  if (count == 0) return a;
  const Partly<T> result{shifted<kShift>(a.bits, count), shifted<kShift>(a.unknown, count)};
  if (kShift >= Shift::around_left) {
    flags.unknown |= kCarry | kOverflow;
    return result;
  }
  tested(flags, result.bits, result.unknown, kOverflow);
  const int last_out = (kShift == Shift::left ? kWidth<T> - count : count - 1) & (kWidth<T> - 1);
  set_flag(flags, kCarry, (a.bits >> last_out) & 1, a.unknown != 0 || count >= kWidth<T>);
  return result;
};

// ---- Products

inline constexpr auto multiply = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  const __int128 product = static_cast<__int128>(as_signed(a.bits)) * as_signed(b.bits);
  const Partly<T> result{static_cast<T>(product), and_above<T>(a.unknown | b.unknown)};
  flags = Flags::none();
  set_flag(flags, kCarry | kOverflow, product != as_signed(result.bits), result.unknown != 0);
  return result;
};

inline constexpr auto signed_upper_product = []<typename T>(Flags&, Partly<T> a, Partly<T> b) {
  return Partly<T>{
      static_cast<T>((static_cast<__int128>(as_signed(a.bits)) * as_signed(b.bits)) >> kWidth<T>),
      all_if<T>((a.unknown | b.unknown) != 0)};
};

inline constexpr auto upper_product = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  const Partly<T> result{static_cast<T>((static_cast<unsigned __int128>(a.bits) * b.bits) >> kWidth<T>),
                         all_if<T>((a.unknown | b.unknown) != 0)};
  flags = Flags::none();
  set_flag(flags, kCarry | kOverflow, result.bits != 0, result.unknown != 0);
  return result;
};

// ---- Single bits, and counts of them

// Carry takes bit `b` of `a`, and `Change` combines `a` with that bit.
template <typename Change>
inline constexpr auto test_bit = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  const auto bit = static_cast<T>(T{1} << (b.bits % kWidth<T>));
  const bool is_lost = b.unknown % kWidth<T> != 0;
  flags.unknown |= static_cast<uint16_t>(~kZero);
  set_flag(flags, kCarry, (a.bits & bit) != 0, is_lost || (a.unknown & bit) != 0);
  return Partly<T>{static_cast<T>(Change()(a.bits, bit)), static_cast<T>(a.unknown | all_if<T>(is_lost))};
};

struct ClearBits {
  constexpr uint64_t operator()(uint64_t bits, uint64_t cleared) const { return bits & ~cleared; }
};

template <typename T>
Partly<T> counted(Flags& flags, Partly<T> of, int count) {
  tested<T>(flags, count, all_if<T>(of.unknown != 0), kOverflow | kSign | kParity);
  set_flag(flags, kCarry, of.bits == 0, of.unknown != 0);
  return {static_cast<T>(count), all_if<T>(of.unknown != 0)};
}

inline constexpr auto count_trailing_zeros = []<typename T>(Flags& flags, Partly<T>, Partly<T> b) {
  return counted(flags, b, std::countr_zero(b.bits));
};

inline constexpr auto count_leading_zeros = []<typename T>(Flags& flags, Partly<T>, Partly<T> b) {
  return counted(flags, b, std::countl_zero(b.bits));
};

inline constexpr auto count_ones = []<typename T>(Flags& flags, Partly<T>, Partly<T> b) {
  return tested<T>(flags, std::popcount(b.bits), all_if<T>(b.unknown != 0), kParity);
};

template <bool kIsLowest>
inline constexpr auto find_bit = []<typename T>(Flags& flags, Partly<T>, Partly<T> b) {
  tested(flags, b.bits, b.unknown, static_cast<uint16_t>(~kZero));
  return Partly<T>{static_cast<T>(kIsLowest ? std::countr_zero(b.bits) : std::bit_width(b.bits) - 1),
                   all_if<T>(b.unknown != 0 || b.bits == 0)};
};

inline constexpr auto clear_lowest_bit = []<typename T>(Flags& flags, Partly<T>, Partly<T> b) {
  return tested<T>(flags, b.bits & (b.bits - 1), and_above(b.unknown), kCarry | kParity);
};

inline constexpr auto keep_low_bits = []<typename T>(Flags& flags, Partly<T> a, Partly<T> b) {
  const auto count = static_cast<uint8_t>(b.bits);
  const T kept = count < kWidth<T> ? (T{1} << count) - 1 : all_if<T>(true);
  return tested<T>(flags, a.bits & kept, (a.unknown & kept) | all_if<T>(b.unknown != 0), kCarry | kParity);
};

inline constexpr auto reverse_bytes = []<typename T>(Flags&, Partly<T>, Partly<T> b) {
  const auto reversed = [](T bits) { return static_cast<T>(__builtin_bswap64(bits) >> (64 - kWidth<T>)); };
  return Partly<T>{reversed(b.bits), reversed(b.unknown)};
};

// ---- The rest are for 64 bits, as for one half of a vector.

template <typename From>
inline constexpr auto extend = [](Flags&, Value, Value b) { return b.as<From>().template as<uint64_t>(); };

inline __m128i as_vector(uint64_t bits) { return _mm_cvtsi64_si128(static_cast<int64_t>(bits)); }
inline uint64_t lower_half(__m128i vector) { return _mm_cvtsi128_si64(vector); }

inline constexpr auto compare_bytes = [](Flags&, Value a, Value b) {
  return Value{lower_half(_mm_cmpeq_epi8(as_vector(a.bits), as_vector(b.bits))),
               ~lower_half(_mm_cmpeq_epi8(as_vector(a.unknown | b.unknown), as_vector(0)))};
};

inline constexpr auto add_halves = [](Flags&, Value a, Value b) {
  return Value{lower_half(_mm_add_epi32(as_vector(a.bits), as_vector(b.bits))),
               and_above(a.unknown | b.unknown)};
};

// Of the 16 bytes in both.
inline constexpr auto gather_signs = [](Flags&, Value a, Value b) {
  const auto signs = [](uint64_t lower, uint64_t upper) -> uint64_t {
    return _mm_movemask_epi8(_mm_unpacklo_epi64(as_vector(lower), as_vector(upper)));
  };
  return Value{signs(a.bits, b.bits), signs(a.unknown, b.unknown)};
};

// A signal's handler starts with all floating-point exceptions masked.
template <typename Operation>
inline constexpr auto on_doubles = [](Flags&, Value a, Value b) {
  const double result = Operation()(std::bit_cast<double>(a.bits), std::bit_cast<double>(b.bits));
  return Value{std::bit_cast<uint64_t>(result),
               all_if<uint64_t>((a.unknown | b.unknown) != 0 || __builtin_isnan(result))};
};

inline constexpr auto compare_doubles = [](Flags& flags, Value a, Value b) {
  const auto first = std::bit_cast<double>(a.bits);
  const auto second = std::bit_cast<double>(b.bits);
  flags.bits = first > second    ? 0
               : first < second  ? kCarry
               : first == second ? kZero
                                 : kCarry | kZero | kParity;
  return noting_unknown<uint64_t>(flags, 0, a.unknown | b.unknown);
};

inline constexpr auto to_double = [](Flags&, Value, Value b) {
  return Value{std::bit_cast<uint64_t>(static_cast<double>(as_signed(b.bits))),
               all_if<uint64_t>(b.unknown != 0)};
};

template <typename To>
inline constexpr auto from_double = [](Flags&, Value, Value b) {
  const __m128d number = _mm_castsi128_pd(as_vector(b.bits));
  return Value{static_cast<To>(sizeof(To) == 8 ? _mm_cvttsd_si64(number) : _mm_cvttsd_si32(number)),
               all_if<To>(b.unknown != 0)};
};

}  // namespace farfence::client::look
