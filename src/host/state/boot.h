#pragma once

#include <cstdint>

#include "base/text.h"
#include "crypto/page_seal.h"

namespace farfence::host {

using SocketPath = FixedText<256>;

// A boot is the life of one state: from a daemon's start with none, until the machine stops. Donors know each
// by a key of its own, so no boot can touch another's pages.
struct Boot {
  uint64_t id = 0;              // Random, so that no copy or backup of the disk can repeat it.
  uint64_t incarnation = 0;     // Rises with each daemon.
  uint64_t home = 0;            // A hash of the host's key, machine and address. Never zero.
  Key founder{};                // The public half of the key in identity-dir.
  Key salt{};                   // Unless it is zero, the host's key derives from that one and this.
  uint64_t pid_namespace = 0;   // Whose numbers the records use.
  uint64_t version_origin = 0;  // Versions keep above this plus the machine's uptime.
};

}  // namespace farfence::host
