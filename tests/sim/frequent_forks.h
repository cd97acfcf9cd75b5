#pragma once

#include "sim/world.h"

namespace farfence::sim {

// With no fault, relatives fork, commit and exit side by side. Together they need several pairs of donors,
// but under half of the fleet, so the daemon's model allows no refusal.
void fork_often(World& world);

}  // namespace farfence::sim
