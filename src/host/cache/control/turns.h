// Jobs that thrash side by side get more done if they have their frames one after another.
//
// They stand in a line. Each gets what it needs of their common frames, from the front, and the others run
// on with what is left. The first goes to the back when its time is up.
#pragma once

#include <span>

#include "host/cache/control/tenant.h"

namespace farfence::host {

// Sets or clears each tenant's `turn`. Call it once an epoch, when the floors are known.
void arrange_turns(std::span<Tenant* const> tenants, uint64_t frames, Instant now);

}  // namespace farfence::host
