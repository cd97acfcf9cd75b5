// Whether a fleet is as well as it could be. Each of these returns a complaint, or nothing.
#pragma once

#include "sim/world.h"

namespace farfence::sim {

// Some arrangement would give every extent two copies, or all that it wants and end every drain and resize
// as well, but the fleet has not come to it.
std::string neglected_copies(const World& world);
// With all donors back, the fleet would grant far more if its copies had been placed afresh.
std::string wasted_room(const World& world);
// No process is left, and a host still counts work of theirs.
std::string leftover_work(const World& world);

std::string describe_loads(const World& world);

}  // namespace farfence::sim
