// A mapped page that is dirty is unprotected or guarded. Repair leaves it out, so the next daemon must not
// take it for clean.
#pragma once

#include "host/paging/plain_context.h"

namespace farfence::host {

// Comes before a page is entered as dirty that may be write-protected. Lifting that would let writes pass the
// process's holds, and can fail. Under the lock.
inline void guard_dirty(PlainContext& context, Page page) {
  context.gate.close();
  context.table.inherited.guard_parent(context.channel, {}, context.space);  // So that guards count.
  context.channel.guarded.set(page, true);
}

}  // namespace farfence::host
