// How the filter of a library program knows the programs that it starts: by addresses that are not its own.
#pragma once

#include <array>
#include <cstdint>

namespace farfence::client {

// Empty if `first` is zero.
struct Addresses {
  uintptr_t first = 0;
  uintptr_t last = 0;
};

// Where Linux puts fixed and position-independent executables, and no mapping that is not asked for there.
inline constexpr std::array<Addresses, 2> kPlacesOfExecutables{
    {{1, (uintptr_t{1} << 30) - 1}, {uintptr_t{0x55} << 40, (uintptr_t{0x66} << 40) - 1}}};

// The first 4 GiB of our program break, which lies in one of those. Empty if addresses are not random.
Addresses place_of_own_heap();

// Where another program's first stack may be, and nothing of ours.
std::array<Addresses, 2> places_of_other_stacks();

// Where its libraries and other stacks may be, below and above our own. They are reserved for good, so that
// nothing of ours comes there. None are if addresses are limited, or not random.
std::array<Addresses, 2> reserve_places_of_other_libraries();

}  // namespace farfence::client
