#pragma once

#include <cstdint>
#include <vector>

#include "wire/transport.h"

namespace farfence::host {

enum class Health : uint8_t {
  up,
  silent,  // Extents that need a write get a new copy.
  down,    // Silent past the grace period: all its extents do.
  gone,    // Only now are its copies given up while they may still be needed.
};

// One host's opinion of one donor. Hosts need not agree.
struct DonorView {
  Address address;
  uint64_t generation = 0;
  uint32_t domain = 0;
  Health health = Health::silent;
  bool draining = false;
  uint32_t capacity_extents = 0;
  uint32_t committed_extents = 0;  // As last heard, plus this host's own changes since.

  [[nodiscard]] bool up() const { return health == Health::up; }
  [[nodiscard]] double fill() const { return static_cast<double>(committed_extents) / capacity_extents; }
  bool operator==(const DonorView&) const = default;
};

using FleetView = std::vector<DonorView>;  // By DonorIndex.

}  // namespace farfence::host
