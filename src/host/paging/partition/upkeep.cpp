#include "host/paging/partition/upkeep.h"

#include <algorithm>

#include "host/fleet/process_groups.h"
#include "host/paging/partition/fork_watch.h"
#include "host/paging/partition/rebuild.h"

namespace farfence::host {

void Upkeep::take_turn(Lane& lane, Instant now) {
  const bool can_rebuild = !awaits_rebuild_ || recover_more_extents(core_);
  Lock lock(core_.mutex);
  core_.upkeep_asked = false;
  const auto progress = [&] {
    return std::tuple(core_.context.free_frames(), core_.eviction.busy(), core_.calls.in_progress(),
                      core_.room.verdicts());
  };
  const auto before = progress();

  core_.read_log();
  core_.context.map.refresh();
  const bool settled = core_.eviction.settle(now);
  if (core_.frame_queue.can_move()) core_.context.surroundings.wake_for_faults();
  const Instant review_fork_at = review_fork(core_, now);
  const bool pressed = core_.faults.starved_since() != kNever || !core_.frame_queue.empty();
  if (!pressed) core_.prefetch.resume();
  Instant due = turn_backoff_.next_look(now);
  core_.context.drops.while_still([&] {
    turn_backoff_.reset();
    core_.eviction.order_examined_before_fork(now);
    due = step_calls(lane, now);
    if (!core_.calls.holds_orders()) due = std::min(due, core_.eviction.evict(pressed, now));
  });
  Delivery zeros;
  core_.loader.claim_fresh(zeros);
  due = std::min({due, review_fork_at, core_.context.kill_notice.step(now), core_.loader.ahead().expire(now),
                  core_.outbox.review(now)});
  Shipment shipment;
  due = std::min(due, use_link(lane, shipment, now));
  due = std::min({due, core_.outbox.review(now), tend_copies(lane, now)});
  awaits_rebuild_ = awaits_rebuild();
  if (awaits_rebuild_) due = std::min(due, can_rebuild ? now : now + 100ms);
  // If eviction is due already, it waits for something that wakes upkeep by itself.
  constexpr int64_t kMostUnread = 128;
  const int64_t until_eviction = core_.eviction.frames_until_due(now);
  due = std::min(due, core_.context.log_duty.review(
                          core_.context.misses,
                          until_eviction > 0 ? std::min(until_eviction, kMostUnread) : kMostUnread, now));
  next_turn_.store(zeros.items.empty() ? due : now, std::memory_order_relaxed);
  // This worker is about to be busy, so what is left is offered to another.
  const bool more = core_.loader.has_fresh() || (!shipment.empty() && due <= now);
  const bool unblocked = core_.plain.any_waiting && (settled || progress() != before);
  const bool ordered = std::exchange(core_.context.order_to_announce, false);
  const bool answered = std::exchange(core_.context.answer_to_announce, false);
  core_.publish(now);
  lock.unlock();

  lane.outgoing.flush(lane.sender);
  if (ordered) core_.context.surroundings.ring_evictor();
  if (answered) core_.context.surroundings.wake_caller();
  if (unblocked || core_.frame_queue.can_move()) core_.context.surroundings.wake_for_faults();
  if (more) core_.context.surroundings.wake_for_upkeep();
  if (shipment.empty() && zeros.items.empty()) return;
  core_.outbox.send(shipment, lane);
  core_.deliver(zeros, now);
  lock.lock();
  core_.outbox.finish(shipment, now);
  if (!shipment.comparisons.empty()) announce_progress(lock);
}

// Frames may have come free, and there may be more to send.
void Upkeep::announce_progress(Lock& lock) {
  const bool unblocked = core_.plain.any_waiting && core_.context.free_frames() != 0;
  const bool upkeep = core_.needs_waking(true);
  lock.unlock();
  if (unblocked || core_.frame_queue.can_move()) core_.context.surroundings.wake_for_faults();
  if (upkeep) core_.context.surroundings.wake_for_upkeep();
}

Instant Upkeep::step_calls(Lane& lane, Instant now) {
  const channel::Mailbox& mailbox = core_.context.channel.mailbox;
  if (core_.calls.in_progress() || mailbox.asked != mailbox.answered) {
    core_.context.gate.close();
    core_.calls.accept();
  }
  if (!core_.is_rebuilt()) return kNever;
  Instant due = kNever;
  if (core_.room.has_work()) {
    core_.context.gate.close();
    due = core_.room.step(now);
  }
  due = std::min(due, core_.calls.step(lane.outgoing, now));
  if (core_.room.has_work() && !core_.calls.is_taking_room()) core_.room.begin(now);
  core_.review_gate();
  return due;
}

Instant Upkeep::tend_copies(Lane& lane, Instant now) {
  if (!core_.is_rebuilt()) return kNever;
  core_.context.map.groups().note_misses(core_.context.misses, now);
  return std::min({core_.repair.run(lane.outgoing, now), core_.read_back.step(lane, now),
                   core_.context.replicas.grants.send(lane.outgoing, now)});
}

// The threads that rebuild may be busy with other processes for a while.
bool Upkeep::awaits_rebuild() const {
  if (core_.is_rebuilt()) return false;
  const PageTable& table = core_.context.table;
  const bool lacks_victims = table.queued() < std::min<uint64_t>(table.unrecovered_pages(), 4 * kExtentPages);
  return core_.calls.in_progress() || core_.room.has_work() || core_.eviction.short_of_replicas() ||
         lacks_victims;
}

// One turn each way, if the link's pace allows. Returns when the next is due.
Instant Upkeep::use_link(Lane& lane, Shipment& shipment, Instant now) {
  if (core_.loader.ahead().next_turn() <= now) core_.loader.ahead().take_turn(lane, now);
  if (core_.outbox.next_turn() <= now) shipment = core_.outbox.claim(lane, now);
  return std::min(core_.loader.ahead().next_turn(), core_.outbox.next_turn());
}

void Upkeep::take_reply(Lane& lane, Instant now) {
  wire::Reader reader(lane.reply);
  reader.take<wire::Header>();
  if (lane.header.kind == wire::Kind::write) core_.outbox.anticipate_reply(lane, reader);
  Lock lock(core_.mutex);
  take_answer(lane, reader, now);
  announce_progress(lock);
}

void Upkeep::take_answer(const Lane& lane, wire::Reader reader, Instant now) {
  const wire::Header& header = lane.header;
  if (header.kind == wire::Kind::read) {
    core_.read_back.on_reply(lane, now);
  } else if (header.kind == wire::Kind::write) {
    core_.outbox.on_reply(lane, reader, now);
  } else if (header.kind == wire::Kind::grant) {
    core_.context.replicas.grants.on_reply(header, reader);
    if (Snapshot* snapshot = core_.calls.snapshot()) snapshot->on_grant_reply(header, reader);
  } else if (header.kind == wire::Kind::sync || header.kind == wire::Kind::audit) {
    core_.repair.on_reply(header, reader, now);
  }
}

}  // namespace farfence::host
