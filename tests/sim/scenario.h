#pragma once

#include "sim/world.h"

namespace farfence::sim {

// Runs programs under a series of faults, then stops the faults and requires the fleet to recover.
// Throws a Violation if it breaks a promise.
void run_scenario(World& world);

}  // namespace farfence::sim
