#pragma once

#include "sim/mischief.h"

namespace farfence::sim {

// Under load, and again once the copies are back. Runs with three copies must lose nothing, and go on while
// two domains are left. The others may lose only the pages that no store has.
void lose_two_domains_at_once(World& world, Mischief& mischief);
// Whether some page could have a third copy on a running donor, and has none.
[[nodiscard]] bool neglects_a_third_copy(const World& world);

}  // namespace farfence::sim
