// Where a node listens. The layout is part of the wire and of the host's state, and never changes.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "base/dice.h"

namespace farfence {

// An IPv6 address, as a number. IPv4 addresses are among them, as ::ffff:a.b.c.d.
struct Ip {
  uint64_t high = 0;
  uint64_t low = 0;

  constexpr Ip() = default;
  constexpr Ip(uint32_t v4) : low(kV4Prefix << 32 | v4) {}
  constexpr Ip(uint64_t high_bits, uint64_t low_bits) : high(high_bits), low(low_bits) {}

  [[nodiscard]] constexpr bool is_v4() const { return high == 0 && low >> 32 == kV4Prefix; }
  [[nodiscard]] constexpr uint32_t v4() const { return static_cast<uint32_t>(low); }
  // 0.0.0.0 or ::, which stand for all of a machine's addresses.
  [[nodiscard]] constexpr bool is_any() const { return *this == Ip() || *this == Ip(0); }
  [[nodiscard]] constexpr bool is_loopback() const { return is_v4() ? v4() >> 24 == 127 : *this == Ip(0, 1); }

  auto operator<=>(const Ip&) const = default;

 private:
  static constexpr uint64_t kV4Prefix = 0xffff;
};

struct Address {
  Ip ip;
  uint32_t port = 0;
  uint32_t unused = 0;

  // For records that have one word to tell addresses apart by. No two IPv4 addresses share one.
  [[nodiscard]] constexpr uint64_t digest() const {
    if (ip.is_v4()) return uint64_t{port} << 32 | ip.v4();
    return scramble(scramble(scramble(ip.high) + ip.low) + port) | uint64_t{1} << 63;
  }

  auto operator<=>(const Address&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(std::move(hash), address.ip.high, address.ip.low + address.port);
  }
};

}  // namespace farfence
