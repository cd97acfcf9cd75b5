// One run whose processes all fit the fleet, so the daemon's model allows it no refusal.
#pragma once

#include "sim/world.h"

namespace farfence::sim {

// With no fault, relatives fork, commit and exit side by side. They need several pairs of donors, but under
// half of the fleet.
void fork_often(World& world);
// A parent rewrites its memory after a fork, while a donor is paused. The two need every last extent.
void rewrite_during_a_pause(World& world);

}  // namespace farfence::sim
