#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "crypto/page_seal.h"

namespace farfence::host {

struct EndedBoot {
  uint64_t id = 0;
  uint64_t end = 0;  // The first incarnation that it never reached.
};

// A boot is the life of one state: from a daemon's start with none, until the machine stops.
struct Boot {
  uint64_t id = 0;             // Random, so that no copy or backup of the disk can repeat it.
  uint32_t incarnation = 0;    // Starts at random, and rises with each daemon.
  uint32_t home = 0;           // A hash of the machine's id and the daemon's address. Never zero.
  Key founder{};               // The public half of the key in identity-dir.
  Key salt{};                  // Unless it is zero, the host's identity derives from that key and this.
  uint64_t pid_namespace = 0;  // Whose numbers the records use.
  // Those before it, latest first. A donor that was away may know one of them by a home that it later left.
  std::array<EndedBoot, 16> forebears{};

  // Zero if that is none of them.
  [[nodiscard]] uint64_t end_of(uint64_t forebear) const {
    const auto* found = std::ranges::find(forebears, forebear, &EndedBoot::id);
    return found == forebears.end() ? 0 : found->end;
  }
};

}  // namespace farfence::host
