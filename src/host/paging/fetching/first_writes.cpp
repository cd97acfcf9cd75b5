#include "host/paging/fetching/first_writes.h"

namespace farfence::host {

void FirstWrites::claim(const Fault& fault, bool look_ahead) {
  const PageRange pages = look_ahead ? run_from(fault.page) : PageRange{fault.page, 1};
  lifts_.push_back({.pages = pages, .stuck = context_.table.state(fault.page) == PageState::stuck_clean});
  for (Page page = pages.first; page < pages.end(); ++page) {
    // The bit goes first, for a thread may call mprotect the moment that it has written. But one that has
    // hinted waits for the bit.
    if (!fault.hinted || page != fault.page) context_.channel.unprotected.set(page, true);
    context_.table.set_state(page, PageState::unprotecting);
  }
}

// As many clean pages as there are dirty ones just behind, if those are too many to be chance.
PageRange FirstWrites::run_from(Page first) const {
  constexpr uint32_t kLeastEvidence = 8;
  constexpr uint32_t kLongestRun = 32;
  const PageTable& table = context_.table;
  uint32_t behind = 0;
  while (behind < std::min(kLongestRun, first) && table.state(first - behind - 1) == PageState::dirty)
    ++behind;
  const auto may_join = [&](Page page) {
    return context_.committed(page) && table.state(page) == PageState::clean && context_.may_dirty(page);
  };
  PageRange run{first, 1};
  while (behind >= kLeastEvidence && run.count < behind && may_join(run.end())) ++run.count;
  return run;
}

void FirstWrites::lift() {
  for (Lift& lift : lifts_) lift.done = context_.space.unprotect(lift.pages);
}

void FirstWrites::finish() {
  for (const Lift& lift : lifts_) {
    for (Page page = lift.pages.first; page < lift.pages.end(); ++page) {
      if (!enter(page, lift)) context_.space.wake({page, 1});
    }
  }
}

bool FirstWrites::lift_at_once(Context& context, const Fault& fault) {
  FirstWrites write(context);
  write.claim(fault, /*look_ahead=*/false);
  write.lift();
  return write.enter(fault.page, write.lifts_.front());
}

bool FirstWrites::enter(Page page, const Lift& lift) {
  const bool dropped = context_.table.state(page) != PageState::unprotecting;
  if (lift.done && !dropped) {
    context_.table.set_state(page, lift.stuck ? PageState::stuck_dirty : PageState::dirty);
    context_.policy.on_first_write(page);
    return true;
  }
  const PageState clean = lift.stuck ? PageState::stuck_clean : PageState::clean;
  context_.table.set_state(page, dropped ? PageState::absent : clean);
  context_.channel.unprotected.set(page, false);
  return false;
}

}  // namespace farfence::host
