#pragma once

#include "sim/mischief.h"

namespace farfence::sim {

// Programs fill a fleet of racks. Donors and whole racks then fail, drain and shrink, while daemons may be
// away. After each, copies must find their places if any arrangement has them.
void upset_full_racks(World& world, Mischief& mischief);

}  // namespace farfence::sim
