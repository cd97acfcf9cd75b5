#pragma once

#include "sim/mischief.h"

namespace farfence::sim {

// A service reserves room, and neighbours on both hosts take all that they can while nodes restart and a
// donor dies. The daemon's model checks every refusal against the reservation.
void keep_reserved_room(World& world, Mischief& mischief);

}  // namespace farfence::sim
