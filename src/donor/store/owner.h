// What a store knows of a host.
#pragma once

#include "wire/messages.h"

namespace farfence::donor {

// The part that joining decides, and that the store keeps through a restart.
struct OwnerState {
  Name name;
  uint64_t boot = 0;
  uint32_t incarnation = 0;  // Zero if the host is known only from its copies.
  uint32_t home = 0;         // Zero if it is not known.
};

struct OwnerSummary : OwnerState {
  CallerId id{};
  uint32_t copies = 0;  // Not those of ended boots.

  // In a store of format 1. Hosts of the releases that wrote it name no home.
  [[nodiscard]] bool is_of_earlier_release() const { return home == 0 && copies != 0; }
};

// A boot that another has displaced. A twin machine can bring that about, so its copies are kept.
struct EndedBoot {
  CallerId owner{};
  Name name;
  uint64_t boot = 0;
  uint32_t copies = 0;
};

}  // namespace farfence::donor
