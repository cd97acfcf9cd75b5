#pragma once

#include <functional>
#include <vector>

#include "wire/messages.h"

namespace farfence::host {

struct FleetOptions {
  Name host_name;
  CallerId id{};  // By which donors know it.
  uint64_t incarnation = 0;
  std::vector<Address> seeds;
  std::vector<Address> remembered;  // Donors of an earlier daemon's. They are called if no other is up.
  uint64_t random_seed = 0;
  // A fleet of no more donors keeps no groups together. Scattering loads donors more evenly and halves the
  // time of a repair, but any two deaths then hit most processes. Raise it if that is the lesser evil:
  // journal/groups.md.
  size_t scatters_up_to = wire::kMostDonorsToScatterOver;
  size_t group_extents = (size_t{16} << 30) / kExtentBytes;
  bool restoring = false;      // Partitions are still to be restored after the first tick.
  std::function<void()> wake;  // Asks for a tick. Called from any thread; must not block.
};

}  // namespace farfence::host
