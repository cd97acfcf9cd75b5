#pragma once

#include "base/geometry.h"
#include "client/os/kernel.h"

namespace farfence::client {

// Every process puts its arena at a random place in this window, so that one system-call filter guards all
// the programs of a run. It lies above executables and their break, which may only move up, and below
// libraries.
inline constexpr uintptr_t kWindowAddress = uintptr_t{0x68} << 40;
inline constexpr uintptr_t kWindowBytes = uintptr_t{1} << 40;
// No arena lies this near its bottom, so the filter need add only the upper halves of an address and a
// length.
inline constexpr uintptr_t kWindowMarginBytes = kWindowBytes / 4;

inline uintptr_t random_arena_address() {
  uint32_t random = 0;
  sys(SYS_getrandom, &random, sizeof random, 0);
  constexpr uintptr_t kPlaces = (kWindowBytes - kWindowMarginBytes - kArenaBytes) / kExtentBytes;
  return kWindowAddress + kWindowMarginBytes + (random % kPlaces * kExtentBytes);
}

}  // namespace farfence::client
