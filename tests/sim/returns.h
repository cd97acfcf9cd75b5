#pragma once

#include "sim/mischief.h"

namespace farfence::sim {

// A donor comes back with an old or damaged store just as the host's opinion of the others changes.
void return_beside_changes_of_health(World& world, Mischief& mischief);

}  // namespace farfence::sim
