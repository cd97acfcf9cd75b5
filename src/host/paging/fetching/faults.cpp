#include "host/paging/fetching/faults.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "host/paging/parents_copies.h"

namespace farfence::host {
namespace {

using Stop = AddressSpace::Stop;

constexpr uint64_t kOverdraftStep = 32;
// While writes cannot be made safe, this many frames stay clean or free, so that reads go on.
constexpr uint64_t kFramesLeftForReads = 48;
// No page can leave during a fork, and the thread that forks may itself need one.
constexpr uint64_t kForkOverdraft = 4096;
// Write-backs stall for less than this on a busy machine, or until a failed donor has been replaced.
constexpr Duration kLongStarvation = 500ms;
// On a slow link, the frames that a shrinking process has forfeited take seconds to come free. Only a
// reservation is worth that wait.
constexpr Duration kPatienceWithForfeits = 200ms;
constexpr Duration kStopAfter = 2s;
// Each such wait ends with one step of overdraft, so a pass over the pinned pages takes little of it.
constexpr Duration kPatienceWithPins = 50ms;
// By then a thread that does need the page has stopped spinning, and faults in earnest.
constexpr Duration kLifeOfGuess = 1ms;
constexpr Duration kPatienceWithFork = 20ms;  // Writes that pass it come no faster, since no page can leave.

// See Holds::fork_yields. The kernel maps and unprotects nothing between a fork and its report, which ends
// this stage. So such a write comes before the fork, and the child has it too.
bool may_pass_fork(const Context& context, const Fault& fault) {
  return (fault.write || fault.protection) && context.fork == ForkStage::frozen &&
         context.channel.holds.fork_yields &&
         context.table.held() < context.frames.allowance() + kForkOverdraft / 2;
}

}  // namespace

void Faults::serve_plain(FaultList& faults, Errands& errands, Instant now) {
  const auto served = [&](const Fault& report) {
    const std::optional<Fault> fault = make_sense_of(report);
    return !fault || (try_plain(*fault, errands, now) && count_kept(*fault, {}, now));
  };
  faults.erase(std::ranges::remove_if(faults, served).begin(), faults.end());
}

// A fault is kept for want of a free frame, or while eviction has its page or the lock.
bool Faults::count_kept(const Fault& served, const WriteStall& stall, Instant now) {
  context_.run.waits.add_frame_wait(now - served.kept_until(now), now, stall);
  return true;
}

bool Faults::try_plain(const Fault& fault, Errands& errands, Instant now) {
  const Page page = fault.page;
  const bool write = fault.write || fault.protection;
  // A hold outlasts the change of a `foreign` bit, so it is looked at first.
  if (context_.channel.holds.stop(page, write) || context_.channel.foreign.test(page) ||
      context_.discarding.contains(page) || is_dubious(fault) ||
      (write && (context_.short_of_replicas || !context_.committed(page)))) {
    return false;
  }
  const PageWord word = context_.table.word(page);
  if (word.state == PageState::unprotecting) return fault.protection;
  if (word.state == PageState::clean)
    return fault.protection && !context_.rations_copies && errands.writes.claim(fault, /*look_ahead=*/true);
  if (word.state == PageState::loading) return word.awaited && loader_.join(fault, now);
  if (word.state != PageState::absent || queueing_) return false;
  if (context_.table.version(page) == 0 ? context_.short_of_replicas : context_.scanning) return false;
  return loader_.demand(fault, {.most_held = context_.most_held_by_plain_faults()}, errands, now);
}

Instant Faults::serve(FaultList& faults, Errands& errands, Instant now) {
  errands_ = &errands;
  const std::vector<Fault> put_off = put_off_.take();
  faults.insert(faults.begin(), put_off.begin(), put_off.end());
  if (!faults.empty()) any_waiting_.set(true);
  starved_ = false;
  if (!eviction_.short_of_replicas()) overdrawn_by_reads_ = 0;
  context_.drops.catch_up();
  const uint64_t admitted = context_.table.held();
  const auto served = [&](const Fault& report) {
    const std::optional<Fault> fault = make_sense_of(report);
    return !fault || (try_serve(*fault, now) && count_kept(*fault, outbox_.last_stall(), now));
  };
  std::erase_if(waiting_,
                [&](const Waiting& fault) { return fault.nudged && now - fault.since > kLifeOfGuess; });
  if (!waiting_.empty() && now - waiting_.front().since > kPatienceWithForfeits && !context_.giving_way())
    context_.forfeited = 0;
  RightOfWay& right_of_way = context_.right_of_way;
  for (const Fault& fault : faults) right_of_way.note(fault, !waiting_.empty(), now);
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
  if (context_.table.held() != admitted || !starved_) starved_since_ = hopeless_since_ = kNever;
  if (starved_) starved_since_ = std::min(starved_since_, now);
  queueing_.set(starved_);
  any_waiting_.set(!waiting_.empty());
  for (const Fault& fault : faults) {
    if (fault.hinted) served(fault);
  }
  stale_faults_.wake_threads(context_.space);
  long_waits_.wake_threads(context_.space);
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

// One message's worth, which leaves the rest to other workers.
void Faults::take_hints(FaultList& faults) {
  channel::Hints& hints = context_.channel.hints;
  uint32_t read = hints_read_;
  const uint32_t claimed = hints.claimed.load(std::memory_order_acquire);
  const uint32_t first = claimed - std::min(claimed - read, channel::kHintSlots);
  const uint32_t end = first + std::min<uint32_t>(claimed - first, wire::kMaxPagesPerMessage);
  if (first == end || !hints_read_.compare_exchange_strong(read, end)) return;
  // A writer fills its slot just after claiming it, unless it is preempted; then the hint is lost.
  int patience = 64;
  for (uint32_t number = first; number != end; ++number) {
    auto& slot = hints.slots[number % channel::kHintSlots];
    for (; patience != 0 && slot.load(std::memory_order_relaxed) == 0; --patience) __builtin_ia32_pause();
    const uint32_t hint = slot.exchange(0, std::memory_order_acquire);
    if (const Page page = (hint & ~channel::kHintForWrite) - 1; page < kArenaPages)
      faults.push_back({.page = page, .write = (hint & channel::kHintForWrite) != 0, .hinted = true});
  }
}

// A hint or a nudge is a guess. If it makes no sense, the thread will fault in earnest.
std::optional<Fault> Faults::make_sense_of(Fault fault) const {
  if (!fault.hinted && !fault.nudged) return fault;
  const Page page = fault.page;
  if (!context_.in_use(page) || context_.channel.holds.stop(page, /*write=*/false)) return std::nullopt;
  const PageState state = context_.table.state(page);
  const wire::Version version = context_.table.version(page);
  // Only the `writable` bit tells that an empty page is neither free nor foreign.
  const bool empty = version == 0 && state == PageState::absent;
  if (version == kLostVersion || (empty && !context_.channel.writable.test(page))) return std::nullopt;
  fault.write = fault.write && context_.is_writable(page);
  fault.protection = is_mapped(state);
  return fault.protection && !fault.write ? std::nullopt : std::optional(fault);
}

bool Faults::is_dubious(const Fault& fault) const {
  return !context_.in_use(fault.page) || (fault.write && !context_.channel.writable.test(fault.page));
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
  if (context_.discarding.contains(page) || !context_.drops.versions_hold()) return false;
  if (is_dubious(fault) && !stale_faults_.came_back(page, context_.revision_of_use())) return true;
  if ((fault.write || fault.protection) && !context_.committed(page) &&
      (context_.in_use(page) || context_.table.state(page) != PageState::absent))
    return serve_without_room(fault, now);
  if ((fault.write || fault.protection) && context_.committed(page) && writes_must_wait() &&
      context_.map.tally().has_homeless_extent() && serve_without_room(fault, now))
    return true;
  switch (const PageState state = context_.table.state(page)) {
    case PageState::absent:
      return serve_absent(fault, now);
    case PageState::loading:
      return serve_loading(fault, now);
    case PageState::outbox:
      return eviction_.admits_recall(now) && serve_from_outbox(fault);
    case PageState::installing:
      // Zeros wake their waiters, whether or not they can be mapped.
      return !fault.protection && context_.table.version(page) == 0;
    case PageState::dropping:
    case PageState::moving:
      return false;
    default:
      return serve_mapped(fault, state, now);
  }
}

// A nudge may be a read's, so it takes no room. A thread that has long waited may have left by a signal, so
// it is woken first.
bool Faults::serve_without_room(const Fault& fault, Instant now) {
  if (fault.nudged) return false;
  if (context_.committed(fault.page) ? fault.hinted || room_.await_home(fault, now) : room_.await(fault, now))
    return false;
  return !long_waits_.came_back(fault.page, /*revision=*/0) || room_.fail(fault, now);
}

bool Faults::serve_loading(const Fault& fault, Instant now) {
  const Page page = fault.page;
  if (context_.table.version(page) != 0) {
    loader_.expedite(page, fault.write && !writes_must_wait(), now);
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
    if (!find_frame(/*write=*/true, now)) return false;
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
  if (writes_must_wait()) return false;
  if (state == PageState::stuck_clean || context_.frozen())
    return FirstWrites::lift_at_once(context_, fault, state);
  return errands_->writes.claim(fault,
                                /*look_ahead=*/!eviction_.short_of_replicas() && !context_.rations_copies);
}

bool Faults::serve_absent(const Fault& fault, Instant now) {
  const Page page = fault.page;
  const wire::Version version = context_.table.version(page);
  if (version == kLostVersion) {
    if (!has_guarded_handler(now)) return false;
    context_.table.confirm_loss(page);
  }
  if (!context_.in_use(page) || version == kLostVersion) {
    refuse(page);
    return true;
  }
  if (must_give_way(page, now) || !find_frame(fault.write, now)) return false;
  // A worker inside the gate may get to the page first. Then its load wakes this thread too.
  if (version == 0 || context_.run.latency_class) {
    loader_.demand(fault, {.clean_zeros = writes_must_wait()}, *errands_, now);
    return true;
  }
  consult_policy(fault, Absence::remote, now);
  if (prefetch_.is_batch(ahead_)) {
    prefetch_.start_batch(fault, ahead_, now);
    return true;
  }
  loader_.demand(fault, {.studied = true}, *errands_, now);
  prefetch_.start(ahead_);
  return true;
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

bool Faults::writes_must_wait() const {
  if (context_.frozen() || !eviction_.short_of_replicas()) return false;
  const PageTable& table = context_.table;
  const uint64_t allowance = context_.frames.allowance();
  const uint64_t overdrawn =
      std::min(overdrawn_by_reads_, allowance - std::min(allowance, context_.frames.target()));
  return table.count(PageState::clean) + table.count(PageState::loading) + context_.free_frames() <=
         std::min(kFramesLeftForReads, allowance / 4) + overdrawn;
}

// The last free frames are for the threads that have right of way, as long as more keep coming.
bool Faults::must_give_way(Page page, Instant now) {
  constexpr Duration kPatience = 20ms;
  const uint64_t free = context_.free_frames();
  const bool gives_way = context_.right_of_way.any() && free != 0 && free <= RightOfWay::kPagesEach &&
                         starved_since_ > now - kPatience && !context_.right_of_way.covers(page);
  starved_ |= gives_way;
  return gives_way;
}

bool Faults::find_frame(bool write, Instant now) {
  if ((write && writes_must_wait()) || !eviction_.admits_fault(now)) return false;
  if (context_.free_frames() == 0) context_.frames.ask(kOverdraftStep);
  if (context_.free_frames() != 0) return true;
  const bool frozen = context_.frozen() || context_.channel.holds.forking;
  const bool forking = frozen || (context_.fork == ForkStage::cloning && !write);
  if (forking && context_.table.held() < context_.frames.allowance() + kForkOverdraft) return true;
  const bool starved_long = starved_since_ < now - kLongStarvation;
  // A read does not wait for write-backs that are getting no answer, or for a process that stands still: the
  // reader may be the tracer that it waits for.
  const bool unanswered = outbox_.stalled(now) || (starved_long && eviction_.awaits_process());
  // Nor does a write for long: a thread inside `read` can stop only once that has returned.
  const bool stopping = eviction_.stands_still(now);
  const bool stuck = eviction_.is_stuck(now) || (!write && unanswered) || stopping;
  const bool behind_pins = eviction_.finds_only_pins() && starved_since_ < now - kPatienceWithPins;
  const bool for_good = !eviction_.short_of_replicas() && context_.table.count(PageState::outbox) == 0 &&
                        context_.table.stuck() != 0;
  // Only what waiting does not cure may overfill the cache. Until then, a service may have the free frames.
  const bool incurable = for_good || starved_long || stopping;
  if (!frozen && (stuck || behind_pins) && (incurable || context_.run.latency_class) &&
      !(write && eviction_.short_of_replicas())) {
    const Overdraft reach = incurable ? Overdraft::beyond_cache : Overdraft::within_cache;
    if (context_.frames.overdraw(kOverdraftStep, for_good ? Overdraft::for_pins : reach)) {
      context_.forfeited = 0;
      if (eviction_.short_of_replicas()) overdrawn_by_reads_ += kOverdraftStep;
      if (context_.free_frames() != 0) return true;
    }
    if (stuck) eviction_.hasten_retry(now);
    if (for_good && eviction_.is_stuck(now)) judge_pins(now);
  }
  starved_ = true;
  return false;
}

// Only pages that cannot leave hold the frames, and the overdraft is spent. They get some more tries, in time
// during which this daemon runs. Frames that neighbours still owe it come at the link's pace, and are
// awaited.
void Faults::judge_pins(Instant now) {
  if (context_.frames.allowance() < context_.frames.target()) hopeless_since_ = kNever;
  const Instant running = running_.read(now);
  hopeless_since_ = std::min(hopeless_since_, running);
  if (running - hopeless_since_ < kStopAfter) return;
  context_.kill_notice.give(
      "its pinned, locked or writable-and-executable pages exceed its quota and overdraft; if it is "
      "forbidden to call mbind or getrusage, all its dirty pages count as pinned",
      now);
}

void Faults::consult_policy(const Fault& fault, Absence absence, Instant now) {
  if (fault.write && !fault.nudged && absence != Absence::remote) room_.look_ahead_of(fault.page);
  ahead_.clear();
  context_.policy.on_absent(fault.page, absence, fault.write, now, ahead_);
  context_.review_scanning();
  if (absence != Absence::fresh && !ahead_.ranges.empty()) context_.log_duty.on_read_ahead(context_.misses);
}

}  // namespace farfence::host
