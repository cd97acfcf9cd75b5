// One donor forges pages, with checksums to match, while copies are moved and repaired. No store is
// destroyed, so every page must keep a right copy, whether or not a host has read a forged one.
#pragma once

#include "sim/mischief.h"

namespace farfence::sim {

void live_with_a_forger(World& world, Mischief& mischief);
// For when the hosts report two copies. A donor that one of them has caught has only right pages of that
// host.
void check_forgeries_are_mended(World& world);

}  // namespace farfence::sim
