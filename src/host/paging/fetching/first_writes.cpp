#include "host/paging/fetching/first_writes.h"

namespace farfence::host {

void FirstWrites::claim(const Fault& fault) {
  // The bit goes first for a thread that waits in its fault, and may call mprotect the moment that it wakes.
  if (!fault.hinted) context_.channel.unprotected.set(fault.page, true);
  context_.table.set_state(fault.page, PageState::unprotecting);
  lifts_.push_back({fault.page});
}

void FirstWrites::lift() {
  for (Lift& lift : lifts_) lift.done = context_.space.unprotect(lift.page);
}

void FirstWrites::finish() {
  for (const auto [page, done] : lifts_) {
    const bool dropped = context_.table.state(page) != PageState::unprotecting;
    if (done && !dropped) {
      context_.table.set_state(page, PageState::dirty);
      context_.policy.on_first_write(page);
      continue;
    }
    context_.table.set_state(page, dropped ? PageState::absent : PageState::clean);
    context_.channel.unprotected.set(page, false);
    context_.space.wake({page, 1});
  }
}

}  // namespace farfence::host
