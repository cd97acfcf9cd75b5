#include "host/paging/partition.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace farfence::host {
namespace {

// A fork that has used up its overdraft and still has not happened is called off. The process tries again.
constexpr Duration kLongestFreeze = 1s;

}  // namespace

Partition::Partition(const PartitionParts& parts, std::span<const ResidentRun> resident, bool taking_over,
                     Instant now)
    : context_(parts), repair_(context_.map, parts.replicas.grants, parts.fleet, *this) {
  context_.channel.daemon_incarnation = parts.fleet.incarnation();
  if (taking_over) {
    eviction_.restore();
    restore_outbox(now);
  }
  for (const auto& [pages, dirty] : resident) {
    for (Page page = pages.first; page < pages.end(); ++page) adopt(page, dirty);
  }
  context_.poisoned = taking_over || context_.table.lost() != 0;
  if (taking_over) take_over();
  publish();
}

void Partition::restore_outbox(Instant now) {
  for (uint32_t slot = 0; slot < channel::kOutboxSlots; ++slot) {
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
  if (!context_.committed(page)) return;
  if (context_.table.state(page) == PageState::outbox) {
    if (!dirty) return outbox_.show(page);
    outbox_.withdraw(page);
  } else if (context_.table.state(page) != PageState::absent) {
    return;
  }
  context_.admit(page, dirty || context_.table.version(page) == kLostVersion, Arrival::fresh);
}

// docs/architecture.md, "Restart".
void Partition::take_over() {
  calls_.accept();
  // A report that the last daemon read and did not answer is not sent again. Nor is a bell rung again.
  context_.space.wake({0, kArenaPages});
  context_.surroundings.ring_evictor();
  context_.surroundings.wake_caller();
}

Instant Partition::serve(std::span<const Fault> faults, Lane& lane, Instant now) {
  Lock lock(mutex_);
  Delivery zeros;
  const Instant retry_faults = faults_.serve(faults, zeros, now);
  const Instant retry_reads = loader_.send_demands(lane, now);
  const Instant due = std::min(retry_faults, retry_reads);
  demand_due_.store(due, std::memory_order_relaxed);
  const bool bulk_work =
      prefetch_.take_queued() || eviction_.is_due(now) || faults_.starved_since() != kNever;
  const bool wake = bulk_work && !std::exchange(bulk_lane_woken_, true);
  const EarlyWakes::Pages early = faults_.take_early_wakes();
  lock.unlock();
  lane.outgoing.flush(lane.sender);
  for (const Page page : early) context_.space.wake_early(page);
  if (wake) context_.surroundings.wake_bulk_lane();
  loader_.deliver(zeros);
  lock.lock();
  finish(zeros, now);
  if (!zeros.items.empty() && calls_.in_progress()) context_.surroundings.wake_bulk_lane();
  publish();
  return due;
}

std::optional<Inheritance> Partition::on_fork() {
  const Lock lock(mutex_);
  context_.surroundings.wake_bulk_lane();
  return calls_.snapshot() != nullptr ? calls_.snapshot()->hand_over() : std::nullopt;
}

Instant Partition::maintain(Lane& lane, Instant now) {
  Lock lock(mutex_);
  bulk_lane_woken_ = false;
  const auto progress = [&] {
    return std::tuple(context_.free_frames(), eviction_.busy(), calls_.in_progress());
  };
  const auto before = progress();

  context_.map.refresh();
  const bool settled = eviction_.settle(now);
  if (!calls_.in_progress() && context_.frozen && faults_.starved_since() < now - kLongestFreeze) {
    calls_.abandon_fork();
  }
  if (faults_.starved_since() == kNever) prefetch_.resume();
  Instant due = turn_backoff_.next_look(now);
  context_.drops.while_still([&] {
    turn_backoff_.reset();
    calls_.accept();
    due = calls_.step(lane.outgoing, now);
    if (!calls_.holds_orders()) due = std::min(due, eviction_.evict(faults_.starved_since() != kNever, now));
  });
  Delivery delivery;
  claim_replies(lane, delivery, now);
  loader_.claim_fresh(delivery);
  due = std::min({due, loader_.expire_read_ahead(now), outbox_.review(now)});
  Shipment shipment;
  const unsigned lanes = lanes_allowed(now);
  if (lane.rank < lanes) due = std::min(due, take_turns(lane, shipment, now));
  due = std::min({due, outbox_.review(now), repair_.run(lane.outgoing, now)});
  due = std::min(due, context_.replicas.grants.send(lane.outgoing, now));
  const bool backlog = has_backlog(now);
  const bool unblocked = faults_.any_waiting() && (settled || progress() != before);
  const bool ordered = std::exchange(context_.order_to_announce, false);
  const bool answered = std::exchange(context_.answer_to_announce, false);
  publish();
  lock.unlock();

  if (ordered) context_.surroundings.ring_evictor();
  if (answered) context_.surroundings.wake_caller();
  if (unblocked) context_.surroundings.wake_demand_lane();
  lane.outgoing.flush(lane.sender);
  if (backlog) context_.surroundings.call_in_bulk_lane(lanes);
  if (shipment.items.empty() && delivery.items.empty()) return due;
  loader_.deliver(delivery);
  outbox_.send(shipment, lane);
  lock.lock();
  outbox_.finish(shipment);
  finish(delivery, now);
  return now;
}

// A host short of cores is always behind its link, so each scan would call in every lane and crowd out
// services. More lanes than cores only take each other's time.
unsigned Partition::lanes_allowed(Instant now) {
  const unsigned most = std::min<unsigned>(kMostBulkLanes, context_.link.cores());
  const bool batch_scan = !context_.run.latency_class && context_.policy.headroom() != 0;
  if (!batch_scan || context_.giving_way()) return most;
  return std::min(most, context_.link.lanes_for_scan(counted_as_scan_in_, now));
}

// Lanes that work side by side slow each other, so each leaves a turn for a while to those of lower rank.
// Returns when this one should take its next.
Instant Partition::take_turns(Lane& lane, Shipment& shipment, Instant now) {
  const Duration patience = context_.link.leeway(now) * lane.rank / (2 * kMostBulkLanes);
  while (loader_.next_turn(lane) <= now - patience) loader_.take_turn(lane, now);
  if (outbox_.next_turn() <= now - patience) shipment = outbox_.claim(now);
  const Instant next = std::min(loader_.next_turn(lane), outbox_.next_turn());
  return next == kNever ? kNever : next + patience;
}

// Whether there is work that even the most patient lane would take.
bool Partition::has_backlog(Instant now) const {
  return loader_.has_fresh() ||
         std::min(loader_.next_turn(), outbox_.next_turn()) <= now - context_.link.leeway(now) / 2;
}

void Partition::on_reply(Bytes message, Lane& lane, Instant now) {
  wire::Reader reader(message);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr) return;
  if (header->kind == wire::Kind::read) {
    if (lane.reads_unanswered != 0) --lane.reads_unanswered;
    loader_.open(*header, reader, lane);
    if (lane.traffic == Traffic::urgent) receive(lane, now);
    return;
  }
  const Lock lock(mutex_);
  if (header->kind == wire::Kind::write) {
    outbox_.on_reply(*header, reader);
    if (faults_.any_waiting() && context_.free_frames() != 0) context_.surroundings.wake_demand_lane();
  } else if (header->kind == wire::Kind::grant) {
    context_.replicas.grants.on_reply(*header, reader);
    if (Snapshot* snapshot = calls_.snapshot()) snapshot->on_grant_reply(*header, reader);
  } else if (header->kind == wire::Kind::sync) {
    repair_.on_reply(*header, reader, now);
  }
}

// A demand lane maps each reply at once. A bulk lane leaves them for maintain, to map several with one call.
void Partition::receive(Lane& lane, Instant now) {
  Delivery delivery;
  Lock lock(mutex_);
  claim_replies(lane, delivery, now);
  if (delivery.items.empty()) return;
  lock.unlock();
  loader_.deliver(delivery);
  lock.lock();
  finish(delivery, now);
  if (calls_.in_progress()) context_.surroundings.wake_bulk_lane();
}

void Partition::claim_replies(Lane& lane, Delivery& delivery, Instant now) {
  if (lane.replies.empty()) return;
  loader_.claim(lane, delivery, now);
  if (loader_.take_retry()) context_.surroundings.wake_demand_lane();
  if (context_.map.has_changed()) context_.surroundings.wake_bulk_lane();
}

void Partition::finish(const Delivery& delivery, Instant now) {
  loader_.finish(delivery, now);
  if (!delivery.items.empty() && faults_.any_waiting()) context_.surroundings.wake_demand_lane();
}

void Partition::publish() {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  context_.usage.held = context_.table.held();
  context_.frames.report(context_.usage);
  giving_way_.store(context_.giving_way(), kRelaxed);
  channel::Statistics& statistics = context_.channel.statistics;
  statistics.misses.store(context_.misses(), kRelaxed);
  statistics.faults.store(context_.faults, kRelaxed);
  statistics.pages_read.store(context_.pages_read, kRelaxed);
  statistics.pages_written.store(context_.pages_written, kRelaxed);
  statistics.resident_pages.store(context_.table.held(), kRelaxed);
  statistics.quota_pages.store(context_.frames.target(), kRelaxed);
  statistics.reserved_pages.store(context_.frames.reserved(), kRelaxed);
}

PartitionReport Partition::report() {
  const Lock lock(mutex_);
  ExtentMap& map = context_.map;
  if (map.refresh() || context_.drops.pending()) context_.surroundings.wake_bulk_lane();
  PartitionReport report{.resident_pages = context_.table.held(),
                         .quota_pages = context_.frames.target(),
                         .reserved_pages = context_.frames.reserved(),
                         .lost_pages = context_.table.lost(),
                         .misses = context_.misses(),
                         .faults = context_.faults,
                         .pages_read = context_.pages_read,
                         .pages_written = context_.pages_written,
                         .read_ahead = context_.policy.read_ahead_totals(),
                         .stall = context_.usage.total_stall,
                         .shortage = repair_.shortage(),
                         .reads_blocked = loader_.blocked(),
                         .donor_out_of_memory = outbox_.donor_out_of_memory(),
                         .refusals = calls_.refusals()};
  for (const Extent extent : map.open_extents()) {
    if (!map.committed(extent)) continue;
    ++report.committed_extents;
    if (map.safe(extent)) continue;
    ++report.single_copy_extents;
    const Copies copies = map.copies(extent);
    for (const Copy& copy : copies) {
      const auto stands_in = [&](const Copy& other) {
        return other.donor() != copy.donor() && other.complete && map.view()[other.donor()].up();
      };
      if (copy.granted && std::ranges::none_of(copies, stands_in)) ++report.sole_copies[copy.donor()];
    }
  }
  return report;
}

void Partition::relied_on(Extent extent, ExtentVersions& versions) const {
  context_.table.relied_on(extent, versions);
}

void Partition::lose(Page page, wire::Version version) {
  PageTable& table = context_.table;
  const PageState state = table.state(page);
  if (table.version(page) != version || is_mapped_dirty(state) || state == PageState::moving ||
      state == PageState::outbox) {
    return;
  }
  if (is_mapped(state)) {  // The one copy left is here, so it is written back like any change.
    // The next daemon goes by the kernel's protection. If that cannot be lifted now, repair comes back.
    if (context_.frozen || !context_.space.unprotect(page)) return;
    table.set_state(page, state == PageState::clean ? PageState::dirty : PageState::stuck_dirty);
    return;
  }
  if (table.lost() == 0)
    spdlog::error("pages are lost: every donor that held them says that it has them no more");
  table.set_version(page, kLostVersion);
  if (state == PageState::loading) loader_.cancel(page);
}

}  // namespace farfence::host
