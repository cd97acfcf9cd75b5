// The fleet in numbers: all that its room depends on. A host fills the table in from heartbeats, and a
// command from the nodes' status.
#pragma once

#include <cstdint>
#include <vector>

#include "wire/reserved.h"

namespace farfence {

enum class Health : uint8_t {
  up,
  silent,  // Extents that need a write get a new copy.
  down,    // Silent past the grace period: all its extents do.
  gone,    // Only now are its copies given up while they may still be needed.
};

struct FleetTable {
  struct Donor {
    uint32_t domain = 0;
    Health health = Health::up;
    bool draining = false;
    uint64_t capacity = 0;  // In extents.
    uint64_t coming = 0;    // Further ones, for which it is still taking memory.
    uint64_t copies = 0;

    // One that is down or draining may leave for good, or may return.
    [[nodiscard]] bool stays() const { return health <= Health::silent && !draining; }
  };

  void add(uint64_t more_extents, size_t copies) {
    extents += more_extents;
    thirds += more_extents * (copies - kLeastCopies);
  }
  void reserve(const wire::Reserved& more) {
    extents += more.extents;
    thirds += more.thirds;
    reserved += more;
  }
  void unreserve(wire::Reserved part) {
    part = {std::min(part.extents, reserved.extents), std::min(part.thirds, reserved.thirds)};
    extents -= part.extents;
    thirds -= part.thirds;
    reserved -= part;
  }
  [[nodiscard]] uint64_t copies_wanted() const { return kLeastCopies * extents + thirds; }

  std::vector<Donor> donors;
  uint64_t extents = 0;                // Committed or reserved, whether or not their copies exist.
  bool keeps_room_for_domain = false;  // Otherwise for one donor.
  uint64_t thirds = 0;                 // How many of the extents should have a third copy.
  wire::Reserved reserved;             // The part of those two that is only reserved.
};

}  // namespace farfence
