// Decides which copies an extent does without. A written one is freed only here, and only on proof: see
// docs/architecture.md, "What cannot be undone".
#pragma once

#include "host/replicas/extent_map.h"

namespace farfence::host {

// Spares become incomplete copies where they can.
void adopt_spares(ExtentMap& map, Fleet& fleet, Extent extent);
// Sees to it that a slot is free, and leaves the `keepers` in theirs. No page has fewer copies for that.
void make_way(ExtentMap& map, Fleet& fleet, Extent extent, const Copies& keepers);
// Gives up the other copies and the spares. If `kept` are fewer than are wanted, it gives up only those in
// their domains. They must be complete. False if that has to wait until they have been checked and read
// back.
bool keep_only(ExtentMap& map, Fleet& fleet, Extent extent, const Copies& kept);
// Likewise, for one copy of three.
bool give_up_third(ExtentMap& map, Fleet& fleet, Extent extent, wire::CopyId id, const Copies& kept);

}  // namespace farfence::host
