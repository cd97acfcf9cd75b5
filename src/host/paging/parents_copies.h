// A parent's write after fork leaves the old page with its child, which gives it up only at the link's pace.
// If its cgroup could not hold every page twice, the parent's pages are write-protected as a child's are, and
// each first write takes its turn at what the cgroup has to spare.
#pragma once

#include "host/paging/context.h"

namespace farfence::host {

// At the end of a fork, while the gate is closed.
void ration_copies(Context& context);

// For a write to a protected page, under the lock. Where copies need no turns, in a parent or a child, it
// spares the page's neighbours their faults.
[[nodiscard]] bool parent_may_copy(Context& context, Page page, Instant now);

}  // namespace farfence::host
