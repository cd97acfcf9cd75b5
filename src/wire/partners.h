// If a donor dies, each of its *partners* is the only source for the extents that they shared. So hosts tell
// donors what they share with whom, and hear which partners have most. That only guides placement.
#pragma once

#include <array>
#include <cstdint>

#include "base/dice.h"

namespace farfence::wire {

// Stands for a donor. Zero is none. Now and then two have the same.
using DonorTag = uint16_t;

constexpr DonorTag tag_of(uint64_t identity) { return 1 + scramble(identity) % UINT16_MAX; }

struct Partner {
  DonorTag tag = 0;
  uint16_t extents = 0;

  bool operator==(const Partner&) const = default;
};

// Both have the one with most extents first.
using Partners = std::array<Partner, 8>;
using PartnerTags = std::array<DonorTag, 16>;

}  // namespace farfence::wire
