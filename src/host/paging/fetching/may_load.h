// The one rule for mapping anything where the table has no page: for a fault, for a guess, or for zeros.
#pragma once

#include "host/paging/plain_context.h"

namespace farfence::host {

// Inside the gate, or under the lock. An absent page whose `resident` bit is set has been dropped since an
// earlier daemon mapped it, so its version is out of date: see Drops.
[[nodiscard]] inline bool may_load(const PlainContext& context, Page page) {
  const channel::Channel& channel = context.channel;
  // A hold outlasts the change of a `foreign` bit, so it is looked at first.
  return context.in_use(page) && !channel.holds.stop(page, /*write=*/false) && !channel.foreign.test(page) &&
         !context.discarding.contains(page) && !channel.resident.test(page);
}

// Every load begins here. See PageTable::occupy.
[[nodiscard]] inline bool begin_load(PlainContext& context, Page page, PageWord flags, uint64_t most_held) {
  return may_load(context, page) && context.table.occupy(page, flags, most_held);
}

}  // namespace farfence::host
