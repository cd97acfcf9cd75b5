#include "host/paging/partition/serving.h"

#include <algorithm>

#include "base/bring_forward.h"
#include "host/paging/partition/rebuild.h"

namespace farfence::host {

void Serving::serve(std::span<const Fault> faults, Lane& lane, Instant now) {
  prefetch_for_write(&core_.context.gate);
  core_.context.log.anticipate();
  FaultList rest(faults.begin(), faults.end());
  core_.plain.take_hints(rest);
  if (!core_.is_rebuilt()) recover_extents_of(core_, rest);
  const bool any = !rest.empty();
  const uint32_t turns =
      core_.frame_queue.exchange(rest, /*yield=*/static_cast<bool>(core_.plain.any_starved), now);
  for (const Fault& fault : rest) core_.context.anticipate(fault.page);
  Errands errands(core_.context);
  const bool any_early = now >= early_.next_due() && core_.context.table.count(PageState::loading) != 0;
  const EarlyReads::Due early = any_early ? early_.take_due(now) : EarlyReads::Due();
  const bool open = core_.context.gate.pass([&] {
    for (const EarlyReads::Read read : early) core_.loader.ask_early(read, errands, now);
    core_.plain.serve(rest, errands, now);
    errands.reads.compose(lane);
  });
  core_.frame_queue.release(turns);
  tend_frame_queue();
  note_hedges(errands);
  run(errands, lane, now);
  core_.context.count_faults(faults);
  const bool all_plain = (any || any_early || turns != 0) && rest.empty() && !core_.plain.any_waiting;
  if (all_plain && errands.all_asked && leave_log_to_upkeep(errands, now)) return;

  Lock lock = open ? Lock(core_.mutex, std::try_to_lock) : Lock(core_.mutex);
  if (lock || wait_if_overdue(lock, now)) return serve_rest(rest, lane, lock, now);
  constexpr Duration kTryAgainAfter = 10us;
  core_.plain.put_off.put(rest);
  demand_due_ = now + std::max(kTryAgainAfter, (now - std::min(now, put_off_since_.load())) / 8);
}

void Serving::tend_frame_queue() {
  if (core_.frame_queue.can_move() && !core_.plain.any_starved) core_.context.surroundings.wake_for_faults();
  if (core_.frame_queue.needs_eviction()) core_.context.surroundings.wake_for_upkeep();
}

// Before the reads leave. This worker may then lose its core, and their replies with it.
void Serving::note_hedges(const Errands& errands) {
  if (errands.missed.empty()) return;
  const bool are_the_only = core_.context.table.count(PageState::loading) <= errands.missed.size();
  if (are_the_only) hedge_due_ = errands.hedge_due;
  early_.add(errands.early, are_the_only);
  bring_forward(hedge_due_, errands.hedge_due);
}

bool Serving::leave_log_to_upkeep(const Errands& errands, Instant now) {
  if (!core_.context.log_duty.is_upkeeps(errands.missed)) return false;
  if (core_.context.log_duty.take_call_for_upkeep(core_.context.misses))
    core_.context.surroundings.wake_for_upkeep();
  return now < due();
}

Instant Serving::due() const {
  const Instant next = std::min(demand_due_.load(), core_.frame_queue.due());
  return core_.context.table.count(PageState::loading) != 0
             ? std::min({next, hedge_due_.load(), early_.next_due()})
             : next;
}

// A worker that waits for the lock serves no plain miss. So only one does, and only if trying has long
// failed.
bool Serving::wait_if_overdue(Lock& lock, Instant now) {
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

void Serving::serve_rest(FaultList& faults, Lane& lane, Lock& lock, Instant now) {
  demand_due_ = hedge_due_ = put_off_since_ =
      kNever;  // First: a worker that puts something off from now on sets them.
  Errands errands(core_.context);
  core_.read_log();
  Instant next = core_.faults.serve(faults, errands, now);
  errands.reads.compose(lane);
  early_.add(errands.early, /*others_are_answered=*/false);
  if (!core_.read_log()) next = now;
  bring_forward(hedge_due_, core_.loader.send_demands(lane, now));
  bring_forward(demand_due_, next);
  const bool upkeep =
      core_.needs_waking(core_.room.take_news() || core_.prefetch.take_queued() ||
                         core_.eviction.is_due(now) || core_.faults.starved_since() != kNever);
  core_.publish(now);
  lock.unlock();
  lane.outgoing.flush(lane.sender);
  if (upkeep) core_.context.surroundings.wake_for_upkeep();
  tend_frame_queue();
  run(errands, lane, now);
}

void Serving::run(Errands& errands, Lane& lane, Instant now) {
  lane.outgoing.flush(lane.sender);
  if (!errands.missed.empty()) core_.context.count_misses(errands.missed.size());
  core_.deliver(errands.zeros, now);
  if (errands.writes.empty()) return;
  errands.writes.lift();
  core_.pass_or_lock([&] { errands.writes.finish(); });
  errands.writes.wake_the_rest();
  core_.wake_after_calls();
}

void Serving::take_pages(Lane& lane, Instant now) {
  if (ReadAheadQueue::asked(lane.header)) return take_read_ahead(lane, now);
  Delivery delivery;
  bool all_good = false;
  core_.pass_or_lock([&] { all_good = core_.loader.claim(lane, delivery); });
  core_.deliver(delivery, now);
  if (all_good) return;
  const Lock lock(core_.mutex);
  take_failures(lane, now);
}

void Serving::take_read_ahead(Lane& lane, Instant now) {
  Delivery delivery;
  Lock lock(core_.mutex);
  ReadAheadQueue& ahead = core_.loader.ahead();
  const Instant next_turn = ahead.next_turn();
  if (!core_.context.frozen() && !core_.loader.claim(lane, delivery)) take_failures(lane, now);
  ahead.on_reply(lane, now);
  const bool window_opened = ahead.next_turn() < next_turn;
  lock.unlock();
  core_.deliver(delivery, now);
  lock.lock();
  core_.read_log();
  const bool upkeep = core_.needs_waking(window_opened || core_.eviction.is_due(now));
  lock.unlock();
  if (upkeep) core_.context.surroundings.wake_for_upkeep();
}

void Serving::take_failures(const Lane& lane, Instant now) {
  core_.read_log();
  if (core_.loader.take_failures(lane, now)) core_.context.surroundings.wake_for_faults();
  if (core_.needs_waking(core_.context.map.has_changed() || core_.context.map.agenda().wants_read_back()))
    core_.context.surroundings.wake_for_upkeep();
}

}  // namespace farfence::host
