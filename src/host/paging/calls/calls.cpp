#include "host/paging/calls/calls.h"

#include <algorithm>
#include <numeric>

#include "base/units.h"
#include "host/paging/fetching/prefetch.h"
#include "host/paging/fetching/zero_pages.h"
#include "host/paging/parents_copies.h"

namespace farfence::host {

using channel::Refusal;
using Kind = channel::Call;

namespace {

// For the faults and the evictions that a step has held up.
constexpr Duration kRest = 50us;
// A new daemon's audits of a small process take less.
constexpr Duration kPatienceOfTry = 50ms;
// A resumed fork that gives up must go on with fewer copies, so a new daemon gets time to hear the donors.
constexpr Duration kPatienceOfResumedTry = 150ms;
// After that, a signal handler has jumped out of the fork.
constexpr Duration kLongestBetweenLooks = 5s;

bool takes_room(Kind kind) {
  return kind == Kind::commit || kind == Kind::fork_look || kind == Kind::fork_look_again ||
         kind == Kind::fork_begin || kind == Kind::fork_try || kind == Kind::fork_resume;
}

Extent extent_after(PageRange pages) { return extent_of(pages.end() + kExtentPages - 1); }

}  // namespace

Calls::Calls(Context& context, Loader& loader, Outbox& outbox, Eviction& eviction, const Repair& repair,
             Charge& charge, WriteRoom& room)
    : context_(context),
      loader_(loader),
      outbox_(outbox),
      eviction_(eviction),
      repair_(repair),
      charge_(charge),
      room_(room) {
  if (context.channel.holds.forking) lost_snapshot_.emplace(context.fleet.copies);
}

void Calls::accept() {
  const channel::Mailbox& mailbox = context_.channel.mailbox;
  const uint32_t asked = mailbox.asked.load(std::memory_order_acquire);
  if (call_ || asked == mailbox.answered.load(std::memory_order_relaxed)) return;
  call_ = {.kind = mailbox.call, .number = asked, .pages = mailbox.pages};
  call_->slice.first = call_->pages.first;
  context_.fetched = call_->kind == Kind::fetch ? std::optional(call_->pages.first) : std::nullopt;
  if (context_.frozen() && call_->kind != Kind::fork_confirm) snapshot_.reset();
  const bool discards =
      call_->kind == Kind::discard || call_->kind == Kind::unpoison || call_->kind == Kind::release;
  if (discards && call_->pages.within_arena()) context_.discarding = call_->pages;
}

Instant Calls::step(Outgoing& outgoing, Instant now) {
  if (snapshot_ && snapshot_->is_outgrown()) snapshot_.reset();
  if (now - looked_at_ > kLongestBetweenLooks) {
    fork_waits_since_ = kNever;
    if (!snapshot_ && !(call_ && call_->begun)) repair_wait_.reset();
  }
  if (lost_snapshot_ && !call_) {
    give_up_snapshot_at_ = std::min(give_up_snapshot_at_, now + kLongestBetweenLooks);
    if (now < give_up_snapshot_at_) return give_up_snapshot_at_;
    lost_snapshot_.reset();
  }
  if (!call_) return kNever;
  if (resting_until_ == kNever) resting_until_ = now + kRest;
  if (resting_until_ > now) return *resting_until_;
  resting_until_.reset();
  budget_ = context_.budget;
  const Verdict verdict = carry_out(*call_, outgoing, now);
  if (!verdict && budget_.ran_out()) {
    resting_until_ = kNever;
    return now;
  }
  if (!verdict) return backoff_.next_look(now);
  backoff_.reset();

  room_.busy() ? charge_.review() : charge_.expect_nothing();
  const std::string reason = reason_for(*call_, *verdict);
  if (!reason.empty() && context_.run.on_refusal) context_.run.on_refusal(*verdict, reason);
  context_.discarding = {};
  channel::Mailbox& mailbox = context_.channel.mailbox;
  mailbox.refusal = *verdict;
  if (*verdict != Refusal::none) mailbox.reason = decltype(mailbox.reason)::from(reason);
  mailbox.value = call_->value;
  mailbox.answered.store(call_->number, std::memory_order_release);
  context_.answer_to_announce = true;
  call_.reset();
  return kNever;
}

bool Calls::holds_orders() const {
  const bool flushes = call_ && (call_->kind == Kind::flush || call_->kind == Kind::flush_briefly);
  return (context_.discarding.count != 0 && !resting_until_) || (flushes && outbox_.has_room()) ||
         host::holds_orders(context_.fork) || context_.channel.holds.forking;
}

bool Calls::is_taking_room() const {
  const bool fork_yields = context_.fork == ForkStage::frozen && context_.channel.holds.fork_yields;
  return (call_ && call_->kind == Kind::commit) || (snapshot_ && !snapshot_->awaits_repair() && !fork_yields);
}

Calls::Verdict Calls::carry_out(Call& call, Outgoing& outgoing, Instant now) {
  if (!call.pages.within_arena()) return Refusal::invalid;
  if (takes_room(call.kind) && (room_.busy() || !charge_.counts_are_whole())) return std::nullopt;
  switch (call.kind) {
    case Kind::no_addresses:
      return refuse(call, Refusal::limit,
                    fmt::format("the process's {} of far addresses have no free range so long",
                                format_size(kArenaBytes)));
    case Kind::commit:
      return commit(call, now);
    case Kind::discard:
    case Kind::unpoison:
    case Kind::release:
      return discard(call);
    case Kind::flush_briefly:
      call.begun_at = std::min(call.begun_at, now);
      if (now - call.begun_at < 1s) return flush(call);
      call.value = 1;
      return Refusal::none;
    case Kind::flush:
      return flush(call);
    case Kind::unshare:
    case Kind::unshare_local:
      return unshare(call);
    case Kind::take_in:
      return take_in(call.pages);
    case Kind::fill:
      if (call.pages.count > kExtentPages) return Refusal::invalid;
      Prefetch(context_, loader_, eviction_).start({.ranges = {call.pages}, .for_write = true});
      return Refusal::none;
    case Kind::fetch:
      return fetch(call, now);
    case Kind::lacks_room:
      call.value = context_.committed(call.pages.first) ? 0 : 1;
      return Refusal::none;
    case Kind::lock:
      call.value = context_.frames.lock(context_.channel.locked_pages) ? 1 : 0;
      return Refusal::none;
    case Kind::fork_look:
    case Kind::fork_look_again:
      return look_before_fork(call, now);
    case Kind::fork_begin:
    case Kind::fork_try:
    case Kind::fork_resume:
      return begin_fork(call, outgoing, now);
    case Kind::await_copies:
      return await_copies(call, now);
    case Kind::fork_confirm:
      eviction_.examiner().on_fork();
      if (context_.fork == ForkStage::frozen) call.value = snapshot_->ticket();
      if (context_.fork == ForkStage::handed_over) call.value = ~snapshot_->ticket();
      return Refusal::none;
    case Kind::fork_end:
      context_.sole_copy_under_fork = false;
      fork_waits_since_ = kNever;
      lost_snapshot_.reset();
      if (context_.fork == ForkStage::handed_over) ration_copies(context_);
      snapshot_.reset();
      repair_wait_.reset();
      return Refusal::none;
    case Kind::fork_tidy:
      break;
  }
  return Refusal::unknown;
}

// A program must not be refused the room of one that has ended before it.
bool Calls::awaits_ends(Call& call, Instant now) const {
  if (call.begun) return false;
  const bool ends = context_.surroundings.has_ends_to_tend();
  call.deserves_retry = ends && !call.refused_at;
  return ends && call.refused_at && now - *call.refused_at < Commitment::kPatience;
}

bool Calls::tries_again(Call& call, Refusal refusal, Instant now) {
  if ((refusal != Refusal::capacity && refusal != Refusal::limit) || !call.deserves_retry) return false;
  call.begun = false;
  call.refused_at = now;
  call.cause.clear();
  return true;
}

Calls::Verdict Calls::commit(Call& call, Instant now) {
  if (call.refusal) return unback(call);
  if (awaits_ends(call, now)) return std::nullopt;
  const Verdict verdict = try_commit(call, now);
  if (!verdict || verdict == Refusal::none) return verdict;
  call.deserves_retry |= room_.give_back_unused();
  if (tries_again(call, *verdict, now)) {
    charge_.expect_nothing();
    return std::nullopt;
  }
  call.refusal = verdict;
  return unback(call);
}

Calls::Verdict Calls::unback(Call& call) {
  const size_t end = call.backed;
  call.backed -= budget_.spend_on_range(call.backed);
  if (call.backed != end)
    context_.replicas.unback_closed(call.missing[call.backed], call.missing[end - 1] + 1);
  return call.backed == 0 ? call.refusal : std::nullopt;
}

Calls::Verdict Calls::try_commit(Call& call, Instant now) {
  std::vector<Extent>& missing = call.missing;
  if (!std::exchange(call.begun, true)) {
    missing.clear();
    for (Page page = call.pages.first; page < call.pages.end(); page = first_page_of(extent_of(page) + 1)) {
      // Reading the routes of a new extent before they are written would cost a flush of the TLB.
      if (!context_.map.open_extents().contains(extent_of(page)) || !context_.committed(page))
        missing.push_back(extent_of(page));
    }
    room_.keep(extent_of(call.pages.first), extent_after(call.pages));
    if (const Result<> allowed = charge_.expect(missing.size()); !allowed)
      return refuse(call, Refusal::limit, allowed.error());
  }
  const size_t first = call.backed;
  call.backed += budget_.spend_on_range(missing.size() - first);
  const auto some = std::span(missing).subspan(first, call.backed - first);
  if (!some.empty() && !context_.replicas.back(some, context_.map.tally().count_committed() + missing.size()))
    return refuse(call, Refusal::host, Charge::kNoRoomForState);
  if (call.backed != missing.size()) return std::nullopt;
  if (!commitment_)
    commitment_.emplace(context_.map, context_.replicas.grants, context_.fleet, missing, charge_.claim());
  const Verdict verdict = commitment_->step(budget_, now);
  if (verdict) commitment_.reset();
  if (verdict == Refusal::none) context_.table.count_change();
  return verdict;
}

// The pieces of the range, one for each extent, in which any page may be other than absent zeros.
std::vector<PageRange> Calls::parts_in_use(PageRange pages) const {
  std::vector<PageRange> parts;
  const Extent end = extent_after(pages);
  for (Extent at = extent_of(pages.first); (at = context_.next_occupied(at, end)) < end; ++at) {
    const Page first = std::max(pages.first, first_page_of(at));
    if (context_.table.holds_any(at) || context_.table.written(at)) {
      parts.push_back({first, std::min(pages.end(), first_page_of(at + 1)) - first});
    }
  }
  return parts;
}

// It ends with the call's range, or between two extents.
PageRange Calls::next_slice(const Call& call) const {
  Budget budget = context_.budget;
  constexpr int kFramesInUnit = 40;
  const Page first = call.slice.first;
  const Extent end = extent_after(call.pages);
  for (Extent at = extent_of(first); (at = context_.next_occupied(at, end)) < end; ++at) {
    const PageTable& table = context_.table;
    const int units = (table.written(at) ? Budget::kForVersions : int{table.holds_any(at)}) +
                      (table.frames_in(at) / kFramesInUnit);
    if (!(units != 0 ? budget.spend(units) : budget.spend_in_range()))
      return {first, first_page_of(at) - first};
  }
  return {first, call.pages.end() - first};
}

Calls::Verdict Calls::end_slice(Call& call) {
  call.slice = {call.slice.end(), 0};
  if (call.slice.first == call.pages.end()) return Refusal::none;
  budget_.run_out();
  return std::nullopt;
}

Calls::Verdict Calls::discard(Call& call) {
  if (eviction_.busy()) return std::nullopt;
  if (call.slice.count == 0) {
    const PageRange slice = next_slice(call);
    const std::optional<bool> mapped = forget(slice);
    if (!mapped) return std::nullopt;
    call.slice = slice;
    // Since Linux 6.14 an order frees empty page tables too.
    const bool is_long = slice.count != call.pages.count;
    if (slice.count != 0 && (*mapped || is_long || context_.poisoned || call.kind == Kind::unpoison)) {
      eviction_.order_discard(slice);
      return std::nullopt;
    }
  }
  if (call.kind == Kind::release) release(call.slice);
  context_.table.mark_empty(call.slice);
  return end_slice(call);
}

std::optional<bool> Calls::forget(PageRange pages) {
  bool in_call = false;
  for (const PageRange part : parts_in_use(pages)) {
    for (Page page = part.first; page < part.end() && context_.table.holds_any(extent_of(page)); ++page) {
      in_call |= is_in_call(context_.table.state(page));
      if (context_.table.state(page) == PageState::loading) loader_.cancel(page);
    }
  }
  if (in_call) return std::nullopt;
  bool mapped = false;
  for (const PageRange part : parts_in_use(pages)) {
    for (Page page = part.first; page < part.end(); ++page) mapped |= forget(page);
  }
  return mapped;
}

// Returns whether the page is still mapped.
bool Calls::forget(Page page) {
  PageTable& table = context_.table;
  const PageState state = table.state(page);
  table.set_version(page, 0);  // Before the outbox lets go, or a crash would leave a version never stored.
  if (state == PageState::absent) return false;
  const bool shown = state == PageState::outbox && outbox_.shown(page);
  if (state == PageState::outbox) outbox_.withdraw(page);
  if (is_queued(state)) context_.policy.forget(page);
  table.set_state(page, PageState::absent);
  return shown || is_readable(state);
}

void Calls::release(PageRange pages) {
  const Extent first = extent_of(pages.first + kExtentPages - 1);
  context_.map.close_between(first, extent_of(pages.end()));
  context_.replicas.unback_closed(first, extent_of(pages.end()));
  room_.forget(first, extent_of(pages.end()));
  context_.table.count_change();
}

Calls::Verdict Calls::flush(Call& call) {
  if (eviction_.busy()) return std::nullopt;
  if (call.slice.count == 0) call.unexamined = call.unflushed = call.slice = next_slice(call);
  call.unexamined = eviction_.order_examination(call.unexamined);
  if (eviction_.busy()) return std::nullopt;
  call.unflushed = eviction_.order_flush(call.unflushed);
  if (eviction_.busy() || call.unflushed.count != 0) return std::nullopt;
  for (const PageRange part : parts_in_use(call.slice)) {
    for (Page page = part.first; page < part.end(); ++page)
      call.value += is_mapped_dirty(context_.table.state(page)) ? 1 : 0;
  }
  return end_slice(call);
}

Calls::Verdict Calls::fetch(Call& call, Instant now) {
  constexpr Duration kPatienceForFrame = 250ms;
  if (call.pages.count == 0 || call.pages.count > kExtentPages) return Refusal::invalid;
  const PageTable& table = context_.table;
  const auto is_absent_as = [&](Page page, wire::Version version) {
    return table.state(page) == PageState::absent && table.version(page) == version;
  };
  const Page first = call.pages.first;
  while (call.value < call.pages.count && is_absent_as(first + call.value, 0)) ++call.value;
  if (call.value != 0) return Refusal::none;
  if (is_absent_as(first, kLostVersion)) return Refusal::invalid;

  for (Page page = first; page < call.pages.end(); ++page) {
    if (table.state(page) == PageState::outbox && !outbox_.shown(page) &&
        context_.space.install({page, 1}, outbox_.contents(page), /*writable=*/false).pages != 0)
      outbox_.show(page);
  }
  if (table.state(first) == PageState::absent) {  // It has a fault's right to a frame.
    finder_.begin_pass();
    finder_.end_pass(finder_.find_frame(/*write=*/false, now) && loader_.read_ahead(first, /*write=*/false),
                     now);
  }
  Prefetch(context_, loader_, eviction_).start({.ranges = {call.pages}, .stored_only = true});
  const PageState state = table.state(first);
  if (is_readable(state) || (state == PageState::outbox && outbox_.shown(first))) return Refusal::none;
  if (state != PageState::absent || !call.refused_at) call.refused_at = now;
  return now - *call.refused_at < kPatienceForFrame ? Verdict() : Refusal::busy;
}

Calls::Verdict Calls::unshare(Call& call) {
  Examiner& examiner = eviction_.examiner();
  const bool is_far = call.kind == Kind::unshare;
  if (!std::exchange(call.begun, true)) {
    if (!is_far && call.pages.count > channel::kMostLocalPages) return Refusal::invalid;
    examiner.note_dirty_pages();
    if (is_far) examiner.excuse_zero_pages(call.pages);
    std::vector<Page> pages =
        is_far ? examiner.unexamined_in(call.pages) : std::vector<Page>(call.pages.count);
    if (!is_far) std::iota(pages.begin(), pages.end(), 0);
    const auto origin = is_far ? std::nullopt : std::optional(context_.channel.mailbox.bytes);
    if (!pages.empty()) call.unsharing = context_.surroundings.unshare(std::move(pages), origin);
  }
  if (!call.unsharing) return Refusal::none;
  Unsharing& unsharing = *call.unsharing;
  while (unsharing.copies_allowed < unsharing.copies_wanted &&
         context_.frames.ask_to_copy() != Copying::must_wait) {
    ++unsharing.copies_allowed;
    backoff_.reset();
  }
  if (!unsharing.is_done) return std::nullopt;
  if (is_far) std::ranges::for_each(unsharing.inherited, [&](Page page) { examiner.excuse(page); });
  call.value = unsharing.has_succeeded ? 0 : 1;
  return Refusal::none;
}

// A page whose `used` bit is set has been found already by a new daemon, and may even have left again.
Calls::Verdict Calls::take_in(PageRange pages) {
  if (pages.count > channel::kDropPages) return Refusal::invalid;
  take_in_zero_pages(context_, pages);
  // A page in swap brings its protection along, and would pass for clean with the next daemon.
  for (Page first = pages.first, end = first; first < pages.end(); first = ++end) {
    while (end < pages.end() && context_.table.state(end) != PageState::zeros) ++end;
    if (end != first && !context_.space.unprotect({first, end - first})) return std::nullopt;
  }
  for (Page page = pages.first; page < pages.end(); ++page) {
    const bool unknown = context_.table.state(page) == PageState::absent && !context_.channel.used.test(page);
    if (unknown && context_.committed(page)) context_.admit(page, true, Arrival::fresh);
  }
  // Like any writer, the caller waits while it could only fill the frames that reads need.
  return eviction_.short_of_replicas() && context_.free_frames() == 0 ? Verdict() : Refusal::none;
}

// Forks that overlap share one wait, and its verdict.
Refusal Calls::look_before_fork(Call& call, Instant now) {
  if (!repair_wait_ || (call.kind == Kind::fork_look && fork_waits_since_ == kNever))
    repair_wait_.emplace(context_.replicas, context_.fleet, repair_, charge_.claim(), now);
  const Verdict verdict = repair_wait_->step(now);
  looked_at_ = now;
  fork_waits_since_ = verdict ? kNever : std::min(fork_waits_since_, now);
  call.value = verdict ? 0 : 1;
  return verdict.value_or(Refusal::none);
}

Calls::Verdict Calls::await_copies(Call& call, Instant now) {
  if (!std::exchange(call.begun, true)) {
    call.lost_before = context_.table.lost();
    snapshot_.reset();
    repair_wait_.emplace(context_.replicas, context_.fleet, repair_, charge_.claim(), now);
    repair_wait_->wait_as_child();
  }
  if (context_.table.lost() > call.lost_before) return Refusal::replicas;
  // It was granted with two copies, and a refusal would kill it. So it waits, however long a repair takes.
  return repair_wait_->step(now) == Refusal::none ? Verdict(Refusal::none) : std::nullopt;
}

// A daemon that is stopping leaves the call to the next.
Calls::Verdict Calls::begin_fork(Call& call, Outgoing& outgoing, Instant now) {
  if (context_.surroundings.is_stopping()) {
    snapshot_.reset();
    return std::nullopt;
  }
  if (context_.sole_copy_under_fork && context_.channel.holds.forking) {
    snapshot_.reset();
    return refuse(call, Refusal::replicas,
                  "the fork was interrupted, and the donors have meanwhile lost pages that the child needs");
  }
  if (!call.begun && !context_.channel.holds.forking &&
      (!guard_unwritten_pages(context_, budget_) || eviction_.delays_fork(now) ||
       !context_.frames.may_fork(context_.surroundings.page_faults() + context_.usage.total_admitted)))
    return std::nullopt;
  if (awaits_ends(call, now)) return std::nullopt;
  const Verdict verdict = try_fork(call, outgoing, now);
  if (verdict && verdict != Refusal::none) {
    snapshot_.reset();
    repair_wait_.reset();
    if (tries_again(call, *verdict, now)) return std::nullopt;
  }
  return context_.surroundings.is_stopping() ? std::nullopt : verdict;  // It may not have seen this child.
}

Calls::Verdict Calls::try_fork(Call& call, Outgoing& outgoing, Instant now) {
  if (!std::exchange(call.begun, true)) {
    // A resumed fork has its child already. It may borrow the room for repair if as much is freed afterwards.
    Claim claim = charge_.claim();
    if (context_.channel.holds.forking) claim = lost_snapshot_ ? Claim::repair : Claim::latency;
    snapshot_.reset();
    if (room_.give_back_unused()) charge_.review();
    Advance advance(charge_);
    if (const Result<> allowed = advance.raise(); !allowed)
      return refuse(call, Refusal::limit, allowed.error());
    auto child = context_.surroundings.expect_child();
    if (!child) return refuse(call, Refusal::host, child.error());
    if (context_.channel.holds.forking || !repair_wait_)
      repair_wait_.emplace(context_.replicas, context_.fleet, repair_, claim, now);
    repair_wait_->renew_hope(now);
    if (call.kind == Kind::fork_resume && context_.channel.holds.forking)
      repair_wait_->leave_repair_to_child();
    snapshot_.emplace(context_, loader_, outbox_, eviction_, *repair_wait_, std::move(*child),
                      std::move(advance), now);
  }
  call.value = snapshot_->ticket();
  Verdict verdict = snapshot_->step(outgoing, budget_, now);
  if (verdict == Refusal::none) {  // First writes have gone on meanwhile.
    if (const Result<> allowed = snapshot_->advance().raise(); !allowed)
      verdict = refuse(call, Refusal::limit, allowed.error());
  }
  if (verdict == Refusal::host) call.cause = Charge::kNoRoomForState;
  const bool is_resumed = context_.channel.holds.forking;  // Writes then wait from the start of the call.
  call.awaits_repair_since =
      is_resumed || snapshot_->awaits_repair() ? std::min(call.awaits_repair_since, now) : kNever;
  const bool is_overdue =
      call.awaits_repair_since < now - (is_resumed ? kPatienceOfResumedTry : kPatienceOfTry);
  if (!verdict && call.kind == Kind::fork_try && snapshot_->awaits_repair() && is_overdue) {
    // The fork looks again next, and its wait goes on.
    looked_at_ = now;
    fork_waits_since_ = std::min(fork_waits_since_, now);
    snapshot_.reset();
    call.value = 0;
    return Refusal::none;
  }
  // A refusal would kill the child, so it waits for the donors as a read would.
  if (is_resumed && verdict == Refusal::replicas) {
    snapshot_.reset();
    call.begun = false;
    return std::nullopt;
  }
  if (verdict) lost_snapshot_.reset();
  return verdict;
}

}  // namespace farfence::host
