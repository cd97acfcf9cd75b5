#pragma once

#include <algorithm>
#include <cstdint>

#include "base/geometry.h"

namespace farfence::wire {

// Room that runs have reserved, and not yet committed. It lies on no donor in particular.
struct Reserved {
  static Reserved of(uint64_t extents, size_t copies) { return {extents, extents * (copies - kLeastCopies)}; }

  Reserved& operator+=(const Reserved& more) {
    extents += more.extents;
    thirds += more.thirds;
    return *this;
  }
  Reserved& operator-=(const Reserved& part) {
    extents -= part.extents;
    thirds -= part.thirds;
    return *this;
  }
  bool operator==(const Reserved&) const = default;

  [[nodiscard]] Reserved at_least(const Reserved& other) const {
    return {std::max(extents, other.extents), std::max(thirds, other.thirds)};
  }
  [[nodiscard]] uint64_t copies() const { return kLeastCopies * extents + thirds; }
  // Any two donors that each keep this much free have room for as many copies.
  [[nodiscard]] uint64_t for_each_of_two() const { return extents + thirds; }

  uint64_t extents = 0;
  uint64_t thirds = 0;  // How many of them are to have a third copy.
};

}  // namespace farfence::wire
