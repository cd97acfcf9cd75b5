// A parent's write after fork leaves the old page with its child, which gives it up only at the link's pace.
// If its cgroup could not hold every page twice, the parent's pages are write-protected as a child's are, and
// each first write takes its turn at what the cgroup has to spare.
#pragma once

#include "host/paging/context.h"

namespace farfence::host {

// At the end of a fork, while the gate is closed.
void ration_copies(Context& context);
// Ends that once there is room, or no child. Gives spent frames back: see lent_pages.h.
void review_rationing(Context& context);

// For a write to a protected page, under the lock. A parent or a child that has frames for all its pages
// needs no turns, so the page's neighbours lose their protection too, and the kernel copies them unseen.
[[nodiscard]] bool parent_may_copy(Context& context, Page page, Instant now);

// Before such a child forks, it gets that protection back on the pages that it has not written. They could
// otherwise never be examined, since its parent maps them too. Returns whether that is done.
[[nodiscard]] bool guard_unwritten_pages(Context& context, Budget& budget);

}  // namespace farfence::host
