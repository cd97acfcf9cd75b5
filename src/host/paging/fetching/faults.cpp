#include "host/paging/fetching/faults.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/paging/fetching/zero_pages.h"
#include "host/paging/parents_copies.h"

namespace farfence::host {
namespace {

using Stop = AddressSpace::Stop;

// On a slow link, the frames that a shrinking process has forfeited take seconds to come free. Only a
// reservation is worth that wait.
constexpr Duration kPatienceWithForfeits = 200ms;
// By then a thread that does need the page has stopped spinning, and faults in earnest.
constexpr Duration kLifeOfGuess = 1ms;
constexpr Duration kPatienceWithFork = 20ms;  // Writes that pass it come no faster, since no page can leave.

// See Holds::fork_yields. The kernel maps and unprotects nothing between a fork and its report, which ends
// this stage. So such a write comes before the fork, and the child has it too.
bool may_pass_fork(const Context& context, const Fault& fault) {
  return (fault.write || fault.protection) && context.fork == ForkStage::frozen &&
         context.channel.holds.fork_yields &&
         context.table.held() < context.frames.allowance() + FrameFinder::kForkOverdraft / 2;
}

}  // namespace

Instant Faults::serve(FaultList& faults, Errands& errands, Instant now) {
  errands_ = &errands;
  const std::vector<Fault> put_off = plain_.put_off.take();
  faults.insert(faults.begin(), put_off.begin(), put_off.end());
  if (!faults.empty()) plain_.any_waiting.set(true);
  finder_.begin_pass();
  context_.drops.catch_up();
  const uint64_t admitted = context_.table.held();
  const auto served = [&](const Fault& report) {
    const std::optional<Fault> fault = plain_.make_sense_of(report);
    return !fault ||
           plain_.count_if_served(*fault, outbox_.last_stall(), now, [&] { return try_serve(*fault, now); });
  };
  std::erase_if(waiting_,
                [&](const Waiting& fault) { return fault.nudged && now - fault.since > kLifeOfGuess; });
  if (!waiting_.empty() && now - waiting_.front().since > kPatienceWithForfeits && !context_.giving_way())
    context_.forfeited = 0;
  RightOfWay& right_of_way = context_.right_of_way;
  for (const Fault& fault : faults) {
    right_of_way.note(fault, !waiting_.empty(), now);
    context_.note_thread(fault.thread, now);
  }
  right_of_way.review(now, [&](Page page) { return is_awaited(page, faults); });
  size_t moved_on = 0;
  for (const bool first : {true, false}) {
    if (first && !right_of_way.any()) continue;
    const auto goes_now = [&](const Fault& fault) {
      return !fault.hinted && right_of_way.covers(fault.page) == first;
    };
    moved_on += std::erase_if(waiting_, [&](const Fault& fault) { return goes_now(fault) && served(fault); });
    if (moved_on != 0 || waiting_.empty()) backoff_.reset();
    for (const Fault& fault : faults) {
      if (goes_now(fault) && !served(fault) && std::ranges::count(waiting_, fault) == 0)
        waiting_.push_back({fault, now});
    }
  }
  plain_.any_starved.set(finder_.end_pass(context_.table.held() != admitted, now));
  plain_.any_waiting.set(!waiting_.empty());
  for (const Fault& fault : faults) {
    if (fault.hinted && !fault.guessed) served(fault);
  }
  stale_faults_.wake_threads(context_.space, context_.surroundings);
  long_waits_.wake_threads(context_.space, context_.surroundings);
  return waiting_.empty() ? kNever : backoff_.next_look(now);
}

bool Faults::is_awaited(Page page, std::span<const Fault> reported) const {
  const PageState state = context_.table.state(page);
  return state == PageState::loading || state == PageState::installing ||
         std::ranges::count(reported, page, &Fault::page) != 0 ||
         std::ranges::count(waiting_, page, &Fault::page) != 0;
}

void Faults::study(const PageEvent& event) {
  using Kind = PageEvent::Kind;
  if (event.kind == Kind::written) return context_.policy.on_first_write(event.page);
  if (event.kind == Kind::mapped) return loader_.enter_arrival(event);
  if (event.kind == Kind::missed) loader_.enter_miss(event);
  if (event.studied) return;
  const Fault fault{.page = event.page, .write = event.write};
  const Absence absence = event.kind == Kind::missed    ? Absence::remote
                          : event.kind == Kind::touched ? Absence::fresh
                                                        : Absence::arriving;
  consult_policy(fault, absence, event.time);
  prefetch_.start(ahead_);
}

// Whether the process holds this fault. If so, it will also wake the thread.
bool Faults::leave_to_process(const Fault& fault) const {
  channel::Holds& holds = context_.channel.holds;
  const bool write = fault.write || fault.protection;
  if (!holds.stop(fault.page, write)) return false;
  holds.awaited = true;
  return holds.stop(fault.page, write);
}

bool Faults::try_serve(const Fault& fault, Instant now) {
  const Page page = fault.page;
  if (context_.channel.foreign.test(page)) {  // The report is older than the mapping.
    context_.space.wake({page, 1});
    return true;
  }
  // The evictor itself writes to a page that a fork has shared, to make it movable. Calls wait for that.
  if (fault.protection && context_.table.state(page) == PageState::moving)
    return context_.space.unprotect({page, 1});
  if (may_pass_fork(context_, fault)) {
    if (fault.kept_until(now) < kPatienceWithFork) return false;
  } else if (leave_to_process(fault)) {
    return true;  // Later, as a hold outlasts the `foreign` bit that it clears.
  }
  if (context_.discarding.contains(page)) return false;
  if (plain_.is_dubious(fault) && !stale_faults_.came_back(fault, context_.revision_of_use())) return true;
  if ((fault.write || fault.protection) && !context_.committed(page) &&
      (context_.in_use(page) || context_.table.state(page) != PageState::absent))
    return serve_without_room(fault, now);
  if ((fault.write || fault.protection) && context_.committed(page) && finder_.writes_must_wait() &&
      context_.map.tally().has_homeless_extent() && serve_without_room(fault, now))
    return true;
  switch (const PageState state = context_.table.state(page)) {
    case PageState::absent:
      return serve_absent(fault, now);
    case PageState::zeros:
      return serve_zeros(fault, now);
    case PageState::loading:
      return serve_loading(fault, now);
    case PageState::outbox:
      return eviction_.admits_recall(now) && serve_from_outbox(fault);
    case PageState::installing:
      // Zeros wake their waiters, whether or not they can be mapped.
      return !fault.protection && context_.table.version(page) == 0;
    case PageState::dropping:
    case PageState::moving: {
      const Eviction::Wish wish = eviction_.want_back(page, now);
      return wish == Eviction::Wish::settled ? try_serve(fault, now) : wish == Eviction::Wish::made;
    }
    default:
      return serve_mapped(fault, state, now);
  }
}

// A nudge may be a read's, and a hint wrong, so neither takes room. A thread that has long waited may have
// left by a signal, so it is woken first.
bool Faults::serve_without_room(const Fault& fault, Instant now) {
  if (fault.nudged || fault.hinted) return false;
  if (context_.committed(fault.page) ? room_.await_home(fault, now) : room_.await(fault, now)) return false;
  return !long_waits_.came_back(fault, /*revision=*/0) || room_.fail(fault, now);
}

bool Faults::serve_zeros(const Fault& fault, Instant now) {
  constexpr uint64_t kFramesLeftForDemand = 8;
  const Page page = fault.page;
  if (!fault.write && !fault.protection) return mend_zero_page(context_, page);
  if (finder_.must_give_way(page, now) || !finder_.find_frame(/*write=*/true, now)) return false;
  const uint32_t ahead = std::min(context_.zero_readers.note_write_to_zeros(page), kArenaPages - 1 - page);
  consult_policy(fault, Absence::fresh, now);
  context_.admit(page, /*dirty=*/true, Arrival::fresh);
  if (!context_.space.unprotect({page, 1})) return false;
  if (context_.frozen() || eviction_.short_of_replicas() || context_.table.inherited.is_counting())
    return true;
  prefetch_.start(ahead_);
  lift_zero_pages(context_, {page + 1, ahead}, kFramesLeftForDemand);
  return true;
}

bool Faults::serve_loading(const Fault& fault, Instant now) {
  const Page page = fault.page;
  if (context_.table.version(page) != 0) {
    loader_.expedite(page, fault.write && !finder_.writes_must_wait(), now);
  } else if (eviction_.short_of_replicas()) {
    loader_.cancel(page);  // It may have to stay clean.
    return serve_absent(fault, now);
  } else {
    loader_.claim_overtaken(page, errands_->zeros);  // Zeros are quicker made here than waited for.
  }
  consult_policy(fault, Absence::arriving, now);
  prefetch_.start(ahead_);
  return true;
}

bool Faults::serve_mapped(const Fault& fault, PageState state, Instant now) {
  const Page page = fault.page;
  if (!fault.protection) {
    // Nearly always the report is merely old. If the page has vanished unseen, its contents are unknown.
    context_.drops.while_still([&] {
      if (!is_mapped(context_.table.state(page)) || !context_.space.poison(page)) return;
      context_.poisoned = true;
      spdlog::warn("a process dropped a far page without telling farfence; it gets SIGBUS there");
    });
    context_.space.wake({page, 1});
    return true;
  }
  if (state == PageState::unprotecting) return true;
  if (state == PageState::shared_dirty) {
    if (!finder_.find_frame(/*write=*/true, now)) return false;
    eviction_.examiner().take_back(page);
  }
  InheritedPages& inherited = context_.table.inherited;
  const bool could_make_room =
      context_.fork == ForkStage::none && (!eviction_.is_stuck(now) || eviction_.short_of_replicas());
  if (could_make_room && !inherited.may_copy(page, context_.frames, now)) return false;
  if (!parent_may_copy(context_, page, now)) return false;
  if (is_mapped_dirty(state)) {
    if (!context_.space.unprotect({page, 1})) return false;
    inherited.on_write(page);
    return true;
  }
  if (finder_.writes_must_wait()) return false;
  if (state == PageState::stuck_clean || context_.frozen())
    return FirstWrites::lift_at_once(context_, fault, state);
  return errands_->writes.claim(fault,
                                /*look_ahead=*/!eviction_.short_of_replicas() && !context_.rations_copies);
}

bool Faults::serve_absent(const Fault& fault, Instant now) {
  const Page page = fault.page;
  if (!context_.drops.account_for(page)) return false;
  const wire::Version version = context_.table.version(page);
  if (version == kLostVersion) {
    if (!has_guarded_handler(now)) return false;
    context_.table.confirm_loss(page);
  }
  if (!context_.in_use(page) || version == kLostVersion) {
    refuse(page);
    return true;
  }
  if (version == 0 && wants_zero_page(context_, fault) && show_zero_pages(context_, fault)) return true;
  if (finder_.must_give_way(page, now) || !finder_.find_frame(fault.write, now)) return false;
  load(fault, now);
  // A worker inside the gate may have got to the page first. Then its load wakes this thread too.
  return context_.table.state(page) != PageState::absent;
}

void Faults::load(const Fault& fault, Instant now) {
  if (context_.table.version(fault.page) == 0 || context_.run.latency_class) {
    loader_.demand(fault, {.clean_zeros = finder_.writes_must_wait()}, *errands_, now);
    return;
  }
  consult_policy(fault, Absence::remote, now);
  if (prefetch_.is_batch(ahead_)) return prefetch_.start_batch(fault, ahead_, now);
  loader_.demand(fault, {.studied = true}, *errands_, now);
  prefetch_.start(ahead_);
}

bool Faults::serve_from_outbox(const Fault& fault) {
  const Page page = fault.page;
  if (!outbox_.shown(page)) {
    // A dirty page could never leave a mapping that is not writable, so there its write-back goes on.
    const bool recall = fault.write || context_.may_dirty(page);
    const Stop stop = install(page, outbox_.contents(page), recall);
    if (stop == Stop::refused) return true;
    if (!recall && stop == Stop::none) {
      outbox_.show(page);
      return true;
    }
  } else if (!fault.write) {
    context_.space.wake({page, 1});
    return true;
  } else if (!context_.space.unprotect({page, 1})) {
    return false;
  }
  outbox_.withdraw(page);
  context_.admit(page, true, Arrival::demanded);
  return true;
}

// Wakes the page's waiters whatever the outcome.
Stop Faults::install(Page page, const std::byte* contents, bool writable) {
  const Stop stop = context_.space.install({page, 1}, contents, writable).stop;
  if (stop != Stop::none) context_.space.wake({page, 1});
  return stop;
}

// Asks the evictor, if it has to. One answer serves a sweep over lost pages for a while.
bool Faults::has_guarded_handler(Instant now) {
  constexpr Duration kLifeOfAnswer = 50ms;
  std::atomic<channel::Guard>& guard = context_.channel.sigbus_guard;
  if (guard == channel::Guard::none || now < guarded_until_) return true;
  if (guard == channel::Guard::wanted) return false;
  if (std::exchange(guard_asked_for_, false)) {
    guarded_until_ = now + kLifeOfAnswer;
    return true;
  }
  guard_asked_for_ = true;
  guard = channel::Guard::wanted;
  context_.surroundings.ring_evictor();
  return false;
}

void Faults::refuse(Page page) {
  // A process marks an extent without a call, and then looks for used pages. So one of the two sees the
  // other.
  context_.table.mark_used(page);
  if (context_.committed(page) || !context_.in_use(page)) context_.poisoned |= context_.space.poison(page);
  context_.space.wake({page, 1});
}

void Faults::consult_policy(const Fault& fault, Absence absence, Instant now) {
  if (fault.write && !fault.nudged && absence != Absence::remote) room_.look_ahead_of(fault.page);
  ahead_.clear();
  context_.policy.on_absent(fault.page, absence, fault.write, now, ahead_);
  if (!fault.write && absence != Absence::remote && room_.note_read(fault.page, now)) ahead_.clear();
  context_.review_scanning();
  if (absence != Absence::fresh && !ahead_.ranges.empty()) context_.log_duty.on_read_ahead(context_.misses);
}

}  // namespace farfence::host
