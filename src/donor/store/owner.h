// What a store knows of a host.
#pragma once

#include "wire/messages.h"

namespace farfence::donor {

// The part that heartbeats decide, and that the store keeps through a restart.
struct OwnerState {
  Name name;
  uint32_t incarnation = 0;  // Zero if the host is known only from its copies.
  uint64_t home = 0;         // Zero if it is not known.
  wire::Reserved reserved;
};

struct OwnerSummary : OwnerState {
  CallerId id{};
  uint32_t copies = 0;
};

}  // namespace farfence::donor
