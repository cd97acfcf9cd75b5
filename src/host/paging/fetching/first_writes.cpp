#include "host/paging/fetching/first_writes.h"

namespace farfence::host {

bool FirstWrites::claim(const Fault& fault, bool look_ahead, PageState from) {
  const PageRange wanted = look_ahead ? run_from(fault.page) : PageRange{fault.page, 1};
  const bool stuck = from == PageState::stuck_clean;
  Page page = wanted.first;
  for (; page < wanted.end(); ++page) {
    if (!context_.table.change(page, from, PageState::unprotecting)) break;
    // The bit goes before the call, for a thread may call mprotect the moment that it has written. But one
    // that has hinted waits for the bit.
    if (!fault.hinted || page != fault.page) context_.channel.unprotected.set(page, true);
  }
  if (page != wanted.first) lifts_.push_back({.pages = {wanted.first, page - wanted.first}, .stuck = stuck});
  return page != wanted.first;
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
      if (!enter(page, lift)) rest_.push_back(page);
    }
  }
}

void FirstWrites::wake_the_rest() {
  for (const Page page : rest_) context_.space.wake({page, 1});
}

bool FirstWrites::lift_at_once(PlainContext& context, const Fault& fault, PageState from) {
  FirstWrites write(context);
  if (!write.claim(fault, /*look_ahead=*/false, from)) return false;
  write.lift();
  return write.enter(fault.page, write.lifts_.front());
}

bool FirstWrites::enter(Page page, const Lift& lift) {
  const bool dropped = context_.table.state(page) != PageState::unprotecting;
  if (lift.done && !dropped) {
    context_.table.set_state(page, lift.stuck ? PageState::stuck_dirty : PageState::dirty);
    context_.note_first_write(page);
    return true;
  }
  const PageState clean = lift.stuck ? PageState::stuck_clean : PageState::clean;
  context_.channel.unprotected.set(page, false);
  context_.table.set_state(page, dropped ? PageState::absent : clean);
  return false;
}

}  // namespace farfence::host
