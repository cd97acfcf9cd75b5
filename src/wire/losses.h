#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace farfence::wire {

// Why a donor's generation has risen, for one host. All zeros says nothing, and so puts every copy in doubt.
struct Losses {
  // A page of a copy with this ticket, or of a clone of one.
  struct Named {
    uint64_t ticket = 0;
    uint64_t generation = 0;  // The one that its latest loss began. Zero in an entry that is not used.

    bool operator==(const Named&) const = default;
  };

  uint64_t since = 0;  // Nothing has been lost after this generation began, but for what is named.
  std::array<Named, 8> named{};

  // Whether all losses between those generations are named.
  [[nodiscard]] bool explain(uint64_t before, uint64_t now) const {
    return since != 0 && since <= before && before <= now;
  }
  bool operator==(const Losses&) const = default;
};

}  // namespace farfence::wire
