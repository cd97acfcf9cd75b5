#include "host/paging/partition.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "host/fleet/process_groups.h"

namespace farfence::host {
namespace {

// Of a page that is mapped. A far one was put there by an earlier daemon, or by the process under a hold.
bool is_far(const channel::Channel& channel, Page page) {
  return !channel.foreign.test(page) &&
         (channel.used.test(page) || channel.holds.stop(page, /*write=*/false));
}

void bring_forward(std::atomic<Instant>& time, Instant to) {
  for (Instant was = time; to < was && !time.compare_exchange_weak(was, to);) continue;
}

}  // namespace

Partition::Partition(const PartitionParts& parts)
    : context_(parts), repair_(context_.map, parts.replicas.grants, parts.fleet, *this) {
  context_.map.tally().draw_on(context_.run.room);
  context_.channel.daemon_incarnation = parts.fleet.incarnation();
  context_.channel.commits_on_touch = parts.run.commit == channel::Commit::touch;
}

void Partition::start(std::span<const ResidentRun> resident, bool taking_over, Instant now) {
  const Lock lock(mutex_);
  if (taking_over) eviction_.restore();
  restore_outbox(now);
  InheritedPages& inherited = context_.table.inherited;
  for (const auto& [pages, dirty] : resident) {
    for (Page page = pages.first; page < pages.end(); ++page) {
      if (!taking_over || is_far(context_.channel, page)) adopt(page, dirty || inherited.is_guarded(page));
    }
  }
  if (!taking_over) inherited.guard(resident, context_.space, context_.frames);
  if (taking_over && !context_.channel.guarded_as_parent) inherited.recover(resident);
  inherited.start_counting(context_.table);
  context_.poisoned = taking_over || context_.table.lost() != 0;
  if (taking_over) take_over();
  publish(now);
  review_gate();
}

// What an earlier daemon left there, or a parent.
void Partition::restore_outbox(Instant now) {
  for (uint32_t slot = 0; slot < channel::kOutboxSlots; ++slot) {
    if (context_.channel.outbox_pages[slot] == 0) continue;
    const Page page = context_.channel.outbox_pages[slot] - 1;
    // A page whose bit says resident came back from the outbox, though the process may have dropped it since.
    const bool unwritten = context_.committed(page) && context_.table.state(page) == PageState::absent &&
                           !context_.channel.resident.test(page);
    if (unwritten && outbox_.lend_exactly(slot)) {
      outbox_.fill(slot, page, now);
    } else {
      context_.channel.outbox_pages[slot] = 0;
    }
  }
}

// Enters a page that is mapped already.
void Partition::adopt(Page page, bool dirty) {
  if (!context_.in_use(page)) return;
  if (context_.table.state(page) == PageState::outbox) {
    if (!dirty) return outbox_.show(page);
    outbox_.withdraw(page);
  } else if (context_.table.state(page) != PageState::absent) {
    return;
  }
  // A page that the process has moved here may have brought its protection along.
  const bool arriving = context_.channel.holds.stop(page, /*write=*/false);
  dirty |= arriving || context_.table.version(page) == kLostVersion;
  context_.admit(page, dirty && context_.committed(page), Arrival::fresh);
}

// docs/architecture.md, "Restart".
void Partition::take_over() {
  if (context_.channel.mailbox.fork_edges != 0) eviction_.examiner().on_fork();
  calls_.accept();
  context_.rations_copies.set(context_.channel.guarded_as_parent);
  // A report that the last daemon read and did not answer is not sent again. Nor is a bell rung again.
  context_.space.wake({0, kArenaPages});
  context_.surroundings.ring_evictor();
  context_.surroundings.wake_caller();
}

void Partition::serve(std::span<const Fault> faults, Lane& lane, Instant now) {
  prefetch_for_write(&context_.gate);
  context_.log.anticipate();
  FaultList rest(faults.begin(), faults.end());
  faults_.take_hints(rest);
  const bool any = !rest.empty();
  const uint32_t turns = frame_queue_.exchange(rest, /*yield=*/faults_.any_starved(), now);
  for (const Fault& fault : rest) context_.anticipate(fault.page);
  Errands errands(context_);
  const bool open = context_.gate.pass([&] {
    faults_.serve_plain(rest, errands, now);
    errands.reads.compose(lane);
  });
  frame_queue_.release(turns);
  tend_frame_queue();
  run(errands, lane, now);
  context_.count_faults(faults);
  const bool all_plain = (any || turns != 0) && rest.empty() && !faults_.any_waiting();
  if (all_plain && errands.all_asked && leave_log_to_upkeep(errands, now)) return;

  Lock lock = open ? Lock(mutex_, std::try_to_lock) : Lock(mutex_);
  if (lock || wait_if_overdue(lock, now)) return serve_rest(rest, lane, lock, now);
  constexpr Duration kTryAgainAfter = 10us;
  faults_.put_off(rest);
  demand_due_ = now + std::max(kTryAgainAfter, (now - std::min(now, put_off_since_.load())) / 8);
}

void Partition::tend_frame_queue() {
  if (frame_queue_.can_move() && !faults_.any_starved()) context_.surroundings.wake_for_faults();
  if (frame_queue_.needs_eviction()) context_.surroundings.wake_for_upkeep();
}

bool Partition::leave_log_to_upkeep(const Errands& errands, Instant now) {
  if (!context_.log_duty.is_upkeeps(errands.missed)) return false;
  if (!errands.missed.empty()) {
    if (context_.table.count(PageState::loading) <= errands.missed.size()) hedge_due_ = errands.hedge_due;
    bring_forward(hedge_due_, errands.hedge_due);
  }
  if (context_.log_duty.take_call_for_upkeep(context_.misses)) context_.surroundings.wake_for_upkeep();
  return now < demand_due();
}

Instant Partition::demand_due() const {
  const Instant due = std::min(demand_due_.load(), frame_queue_.due());
  return context_.table.count(PageState::loading) != 0 ? std::min(due, hedge_due_.load()) : due;
}

// A worker that waits for the lock serves no plain miss. So only one does, and only if trying has long
// failed.
bool Partition::wait_if_overdue(Lock& lock, Instant now) {
  constexpr Duration kLongestPutOff = 500us;
  Instant since = kNever;
  if (put_off_since_.compare_exchange_strong(since, now) || now - since < kLongestPutOff ||
      one_waits_.exchange(true)) {
    return false;
  }
  lock.lock();
  one_waits_ = false;
  return true;
}

void Partition::serve_rest(FaultList& faults, Lane& lane, Lock& lock, Instant now) {
  demand_due_ = hedge_due_ = put_off_since_ =
      kNever;  // First: a worker that puts something off from now on sets them.
  Errands errands(context_);
  read_log();
  Instant due = faults_.serve(faults, errands, now);
  errands.reads.compose(lane);
  if (!read_log()) due = now;
  bring_forward(hedge_due_, loader_.send_demands(lane, now));
  bring_forward(demand_due_, due);
  const bool upkeep = needs_waking(room_.take_news() || prefetch_.take_queued() || eviction_.is_due(now) ||
                                   faults_.starved_since() != kNever);
  publish(now);
  lock.unlock();
  lane.outgoing.flush(lane.sender);
  if (upkeep) context_.surroundings.wake_for_upkeep();
  tend_frame_queue();
  run(errands, lane, now);
}

bool Partition::read_log() {
  const auto anticipate = [&](Page page) {
    context_.policy.anticipate(page);
    context_.table.anticipate_word(page);
  };
  return context_.log.read(anticipate, [&](const PageEvent& event) { faults_.study(event); });
}

// For work that needs either the gate or the lock.
template <typename Work>
void Partition::pass_or_lock(Work work) {
  if (context_.gate.pass(work)) return;
  const Lock lock(mutex_);
  work();
}

void Partition::run(Errands& errands, Lane& lane, Instant now) {
  lane.outgoing.flush(lane.sender);
  if (!errands.missed.empty()) context_.count_misses(errands.missed.size());
  deliver(errands.zeros, now);
  if (errands.writes.empty()) return;
  errands.writes.lift();
  pass_or_lock([&] { errands.writes.finish(); });
  errands.writes.wake_the_rest();
  wake_after_calls();
}

std::optional<Inheritance> Partition::on_fork() {
  const Lock lock(mutex_);
  context_.gate.close();
  context_.surroundings.wake_for_upkeep();
  return calls_.snapshot() != nullptr ? calls_.snapshot()->hand_over() : std::nullopt;
}

void Partition::trim_record() {
  const Lock lock(mutex_);
  if (!calls_.in_progress() && !room_.busy()) context_.replicas.unback_unused();
}

void Partition::kill(std::string_view reason, Instant now) {
  const Lock lock(mutex_);
  context_.kill_notice.give(reason, now);
}

void Partition::maintain(Lane& lane, Instant now) {
  Lock lock(mutex_);
  upkeep_asked_ = false;
  const auto progress = [&] {
    return std::tuple(context_.free_frames(), eviction_.busy(), calls_.in_progress(), room_.verdicts());
  };
  const auto before = progress();

  read_log();
  context_.map.refresh();
  context_.map.groups().note_misses(context_.misses, now);
  const bool settled = eviction_.settle(now);
  if (frame_queue_.can_move()) context_.surroundings.wake_for_faults();
  const Instant review_fork_at = review_fork(now);
  const bool pressed = faults_.starved_since() != kNever || !frame_queue_.empty();
  if (!pressed) prefetch_.resume();
  Instant due = turn_backoff_.next_look(now);
  context_.drops.while_still([&] {
    turn_backoff_.reset();
    eviction_.order_examined_before_fork(now);
    due = step_calls(lane, now);
    if (!calls_.holds_orders()) due = std::min(due, eviction_.evict(pressed, now));
  });
  Delivery zeros;
  loader_.claim_fresh(zeros);
  due = std::min({due, review_fork_at, context_.kill_notice.step(now), loader_.ahead().expire(now),
                  outbox_.review(now)});
  Shipment shipment;
  due = std::min(due, use_link(lane, shipment, now));
  due = std::min({due, outbox_.review(now), repair_.run(lane.outgoing, now)});
  due = std::min({due, read_back_.step(lane, now), context_.replicas.grants.send(lane.outgoing, now)});
  // If eviction is due already, it waits for something that wakes upkeep by itself.
  constexpr int64_t kMostUnread = 128;
  const int64_t until_eviction = eviction_.frames_until_due(now);
  due = std::min(due, context_.log_duty.review(
                          context_.misses,
                          until_eviction > 0 ? std::min(until_eviction, kMostUnread) : kMostUnread, now));
  upkeep_due_.store(zeros.items.empty() ? due : now, std::memory_order_relaxed);
  // This worker is about to be busy, so what is left is offered to another.
  const bool more = loader_.has_fresh() || (!shipment.items.empty() && due <= now);
  const bool unblocked = faults_.any_waiting() && (settled || progress() != before);
  const bool ordered = std::exchange(context_.order_to_announce, false);
  const bool answered = std::exchange(context_.answer_to_announce, false);
  publish(now);
  lock.unlock();

  lane.outgoing.flush(lane.sender);
  if (ordered) context_.surroundings.ring_evictor();
  if (answered) context_.surroundings.wake_caller();
  if (unblocked || frame_queue_.can_move()) context_.surroundings.wake_for_faults();
  if (more) context_.surroundings.wake_for_upkeep();
  if (shipment.items.empty() && zeros.items.empty()) return;
  outbox_.send(shipment, lane);
  deliver(zeros, now);
  lock.lock();
  outbox_.finish(shipment);
}

void Partition::review_gate() {
  if (std::exchange(map_revision_, context_.map.revision()) != context_.map.revision()) {
    const auto addresses = context_.map.view() | std::views::transform(&DonorView::address);
    if (!std::ranges::equal(addresses, context_.addresses)) {
      context_.gate.close();
      context_.addresses.assign(addresses.begin(), addresses.end());
    }
  }
  context_.short_of_replicas.set(eviction_.short_of_replicas());
  context_.call_in_progress.set(calls_.in_progress());
  const PageTable& table = context_.table;
  if (context_.gate.is_closed() && context_.fork <= ForkStage::copying && !table.inherited.is_counting() &&
      table.lost() == 0 && context_.drops.versions_hold())
    context_.gate.open();
}

Instant Partition::step_calls(Lane& lane, Instant now) {
  const channel::Mailbox& mailbox = context_.channel.mailbox;
  if (calls_.in_progress() || mailbox.asked != mailbox.answered) {
    context_.gate.close();
    calls_.accept();
  }
  Instant due = kNever;
  if (room_.has_work()) {
    context_.gate.close();
    due = room_.step(now);
  }
  due = std::min(due, calls_.step(lane.outgoing, now));
  if (room_.has_work() && !calls_.is_taking_room()) room_.begin(now);
  review_gate();
  return due;
}

// A process can be stopped between its go-ahead and the fork. The snapshot is called off if that would
// feed starving threads, or if the clones need attention, which nothing gives them. The process asks again.
Instant Partition::review_fork(Instant now) {
  constexpr Duration kLongestFreeze = 1s;
  constexpr Duration kLongestHoldOnDrain = 5s;  // The kernel itself may take a second over a large fork.
  if (calls_.in_progress() || !context_.frozen()) return kNever;
  Snapshot& snapshot = *calls_.snapshot();
  if (now < snapshot.frozen_at() + kLongestFreeze) return snapshot.frozen_at() + kLongestFreeze;
  const Instant drain_due = snapshot.frozen_at() + kLongestHoldOnDrain;
  const bool starves = std::min(faults_.starved_since(), room_.waiting_since()) < now - kLongestFreeze &&
                       !context_.channel.holds.forking;
  if (starves || !snapshot.clones_are_safe() || (now >= drain_due && snapshot.clones_hold_up_a_drain())) {
    calls_.abandon_fork();
  }
  return now < drain_due ? drain_due : kNever;
}

// One turn each way, if the link's pace allows. Returns when the next is due.
Instant Partition::use_link(Lane& lane, Shipment& shipment, Instant now) {
  if (loader_.ahead().next_turn() <= now) loader_.ahead().take_turn(lane, now);
  if (outbox_.next_turn() <= now) shipment = outbox_.claim(lane, now);
  return std::min(loader_.ahead().next_turn(), outbox_.next_turn());
}

void Partition::open_reply(Bytes message, Lane& lane) const {
  wire::Reader reader(message);
  const auto* header = reader.take<wire::Header>();
  lane.header = header != nullptr ? *header : wire::Header{};
  lane.header.id = own_part_of(lane.header.id);
  if (lane.header.kind == wire::Kind::read) return loader_.open(reader, lane);
  lane.reply.assign(message.begin(), message.end());
}

void Partition::take_reply(Lane& lane, Instant now) {
  if (lane.header.kind == wire::Kind::read && !ReadBack::asked(lane.header)) return take_pages(lane, now);
  Lock lock(mutex_);
  take_answer(lane, now);
  const bool unblocked = faults_.any_waiting() && context_.free_frames() != 0;
  const bool upkeep = needs_waking(true);
  lock.unlock();
  if (unblocked || frame_queue_.can_move()) context_.surroundings.wake_for_faults();
  if (upkeep) context_.surroundings.wake_for_upkeep();
}

void Partition::take_answer(const Lane& lane, Instant now) {
  const wire::Header& header = lane.header;
  wire::Reader reader(lane.reply);
  reader.take<wire::Header>();
  if (header.kind == wire::Kind::read) {
    read_back_.on_reply(lane, now);
  } else if (header.kind == wire::Kind::write) {
    outbox_.on_reply(lane, reader, now);
  } else if (header.kind == wire::Kind::grant) {
    context_.replicas.grants.on_reply(header, reader);
    if (Snapshot* snapshot = calls_.snapshot()) snapshot->on_grant_reply(header, reader);
  } else if (header.kind == wire::Kind::sync || header.kind == wire::Kind::audit) {
    repair_.on_reply(header, reader, now);
  }
}

void Partition::take_pages(Lane& lane, Instant now) {
  if (ReadAheadQueue::asked(lane.header)) return take_read_ahead(lane, now);
  Delivery delivery;
  bool all_good = false;
  pass_or_lock([&] { all_good = loader_.claim(lane, delivery); });
  deliver(delivery, now);
  if (all_good) return;
  const Lock lock(mutex_);
  take_failures(lane, now);
}

void Partition::take_read_ahead(Lane& lane, Instant now) {
  Delivery delivery;
  Lock lock(mutex_);
  ReadAheadQueue& ahead = loader_.ahead();
  const Instant next_turn = ahead.next_turn();
  if (!context_.frozen() && !loader_.claim(lane, delivery)) take_failures(lane, now);
  ahead.on_reply(lane, now);
  const bool window_opened = ahead.next_turn() < next_turn;
  lock.unlock();
  deliver(delivery, now);
  lock.lock();
  read_log();
  const bool upkeep = needs_waking(window_opened || eviction_.is_due(now));
  lock.unlock();
  if (upkeep) context_.surroundings.wake_for_upkeep();
}

void Partition::take_failures(const Lane& lane, Instant now) {
  read_log();
  if (loader_.take_failures(lane, now)) context_.surroundings.wake_for_faults();
  if (needs_waking(context_.map.has_changed() || context_.map.agenda().wants_read_back()))
    context_.surroundings.wake_for_upkeep();
}

// Without the lock.
void Partition::deliver(Delivery& delivery, Instant now) {
  if (delivery.items.empty()) return;
  delivery.map_into(context_.space);
  pass_or_lock([&] { loader_.finish(delivery, now); });
  delivery.wake_the_rest(context_.space);
  wake_after_calls();
}

// For whatever has waited for pages that were in a call.
void Partition::wake_after_calls() {
  if (faults_.any_waiting()) context_.surroundings.wake_for_faults();
  if (context_.call_in_progress) context_.surroundings.wake_for_upkeep();
}

void Partition::publish(Instant now) {
  context_.usage.held = context_.table.held();
  context_.usage.mapped = context_.table.mapped();
  context_.usage.stuck = context_.table.stuck();
  context_.usage.in_outbox = context_.table.count(PageState::outbox);
  context_.usage.has_assistants = context_.channel.assistants != 0;
  context_.usage.locked = context_.channel.locked_pages;
  context_.usage.total_written = context_.write_protect_faults;
  context_.usage.written = context_.table.written_pages();
  context_.frames.report(context_.usage);
  context_.review_scanning();
  scans_beside_a_service_.set(context_.scanning && context_.link.urgent_reads_about(now));
  publish_statistics();
}

void Partition::publish_statistics() {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  channel::Statistics& statistics = context_.channel.statistics;
  statistics.pages_read.store(context_.pages_read, kRelaxed);
  statistics.pages_written.store(context_.pages_written, kRelaxed);
  statistics.resident_pages.store(context_.table.held(), kRelaxed);
  statistics.quota_pages.store(context_.frames.target(), kRelaxed);
  statistics.reserved_pages.store(context_.frames.reserved(), kRelaxed);
}

PartitionReport Partition::report() {
  const Lock lock(mutex_);
  ExtentMap& map = context_.map;
  if (map.refresh() || context_.drops.pending()) context_.surroundings.wake_for_upkeep();
  publish_statistics();  // The next daemon counts on from those, and must report no less.
  PartitionReport report{.resident_pages = context_.table.held(),
                         .quota_pages = context_.frames.target(),
                         .reserved_pages = context_.frames.reserved(),
                         .lost_pages = context_.table.lost(),
                         .misses = context_.misses,
                         .faults = context_.faults,
                         .pages_read = context_.pages_read,
                         .pages_written = context_.pages_written,
                         .read_ahead = context_.policy.read_ahead_totals(),
                         .stall = context_.miss_times.sum,
                         .miss_times = context_.miss_times,
                         .write_protect_faults = context_.write_protect_faults,
                         .longest_wait = std::min({Wait{room_.waiting_since(), "room on the donors"},
                                                   Wait{faults_.waiting_since(), "a frame of the cache"},
                                                   Wait{loader_.waiting_since(), "a page from a donor"},
                                                   Wait{calls_.fork_waits_since(), "a fork"}}),
                         .shortage = repair_.shortage(),
                         .reads_blocked = loader_.blocked(),
                         .pages_in_doubt = repair_.in_doubt()};
  report.committed_extents = map.tally().count_committed();
  report.three_copy_extents = map.wanted() > kLeastCopies ? report.committed_extents : 0;
  report.extents_by_donors = map.tally().totals().by_donors;
  report.written_pages = context_.table.written_pages();
  const auto add_risks = [&](const ExtentTotals& totals) {
    report.single_copy_extents += totals.single_copy;
    report.missing_third_extents += totals.missing_third;
    report.unchecked_extents += totals.unchecked;
    report.sourceless_extents += totals.sourceless;
    for (const auto& [donor, count] : totals.sole_copies) report.sole_copies[donor] += count;
    for (const auto& [holders, count] : totals.by_holders) report.extents_by_holders[holders] += count;
  };
  add_risks(map.tally().totals());
  if (Snapshot* snapshot = calls_.snapshot()) add_risks(snapshot->clone_totals());
  return report;
}

void Partition::relied_on(Extent extent, ExtentVersions& versions) const {
  context_.table.relied_on(extent, versions);
}

void Partition::lose(Page page, wire::Version version) {
  context_.gate.close();
  PageTable& table = context_.table;
  const PageState state = table.state(page);
  if (table.version(page) != version || is_mapped_dirty(state) || state == PageState::moving ||
      state == PageState::outbox) {
    return;
  }
  if (is_mapped(state)) {  // The one copy left is here, so it is written back like any change.
    // The next daemon goes by the kernel's protection. If that cannot be lifted now, repair comes back.
    const bool held = context_.channel.holds.stop(page, /*write=*/true);
    if (context_.channel.holds.forking) context_.sole_copy_under_fork = true;
    if (held || context_.frozen() || is_in_call(state) || !context_.space.unprotect({page, 1})) return;
    table.set_state(page, state == PageState::clean ? PageState::dirty : PageState::stuck_dirty);
    return;
  }
  if (table.lost() == 0)
    spdlog::error("pages are lost: every donor that held them says that it has them no more");
  table.set_version(page, kLostVersion);
  context_.run.on_lost_page();
  if (state == PageState::loading) loader_.cancel(page);
}

}  // namespace farfence::host
