#pragma once

#include <cstdint>

#include "crypto/page_seal.h"

namespace farfence::host {

// A boot is the life of one state: from a daemon's start with none, until the machine stops.
struct Boot {
  uint64_t id = 0;             // Random, so that no copy or backup of the disk can repeat it.
  uint32_t incarnation = 0;    // Starts at random, and rises with each daemon.
  uint32_t home = 0;           // A hash of the machine's id and the daemon's address. Never zero.
  Key founder{};               // The public half of the key in identity-dir.
  Key salt{};                  // Unless it is zero, the host's identity derives from that key and this.
  uint64_t pid_namespace = 0;  // Whose numbers the records use.
};

}  // namespace farfence::host
