#include "host/paging/partition/core.h"

#include <algorithm>
#include <ranges>

namespace farfence::host {

PartitionCore::PartitionCore(const PartitionParts& parts) : context(parts) {
  context.map.tally().draw_on(context.run.room);
  context.channel.daemon_incarnation = parts.fleet.incarnation();
  context.channel.commits_on_touch = parts.run.commit == channel::Commit::touch;
}

void PartitionCore::deliver(Delivery& delivery, Instant now) {
  if (delivery.items.empty()) return;
  delivery.map_into(context.space);
  pass_or_lock([&] { loader.finish(delivery, now); });
  delivery.wake_the_rest(context.space);
  wake_after_calls();
}

void PartitionCore::wake_after_calls() {
  if (plain.any_waiting) context.surroundings.wake_for_faults();
  if (context.call_in_progress) context.surroundings.wake_for_upkeep();
}

void PartitionCore::review_gate() {
  if (std::exchange(map_revision, context.map.revision()) != context.map.revision()) {
    const auto addresses = context.map.view() | std::views::transform(&DonorView::address);
    if (!std::ranges::equal(addresses, context.addresses)) {
      context.gate.close();
      context.addresses.assign(addresses.begin(), addresses.end());
    }
  }
  context.short_of_replicas.set(eviction.short_of_replicas());
  context.call_in_progress.set(calls.in_progress());
  const PageTable& table = context.table;
  if (context.gate.is_closed() && context.fork <= ForkStage::copying && !table.inherited.is_counting() &&
      table.lost() == 0 && is_rebuilt())
    context.gate.open();
}

bool PartitionCore::read_log() {
  const auto anticipate = [&](Page page) {
    context.policy.anticipate(page);
    context.table.anticipate_word(page);
  };
  return context.log.read(anticipate, [&](const PageEvent& event) { faults.study(event); });
}

void PartitionCore::publish(Instant now) {
  context.usage.held = context.table.held();
  context.usage.mapped = context.table.mapped() + context.table.unrecovered_pages();
  context.usage.stuck = context.table.stuck();
  context.usage.in_outbox = context.table.count(PageState::outbox);
  context.usage.has_assistants = context.channel.assistants != 0 || context.channel.wanted.returner != 0;
  context.usage.is_rebuilding = !is_rebuilt();
  context.usage.locked = context.channel.locked_pages;
  context.usage.total_written = context.write_protect_faults;
  context.usage.written = context.table.written_pages();
  const StallTimes stalls = context.stalls.read();
  const Duration in_paging = context.miss_times.sum + stalls.of(StallKind::miss_trip) +
                             stalls.of(StallKind::first_write) + stalls.of(StallKind::recall);
  context.stalls.set_trip(context.surroundings.trip_after(in_paging + stalls.of(StallKind::first_touch)));
  context.usage.total_beside_misses = in_paging - context.usage.total_stall;
  context.usage.total_at_any_size = stalls.of(StallKind::first_touch) + stalls.of(StallKind::call);
  context.frames.report(context.usage);
  context.review_scanning();
  scans_beside_a_service.set(context.scanning && context.link.urgent_reads_about(now));
  publish_statistics();
}

void PartitionCore::publish_statistics() {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  channel::Statistics& statistics = context.channel.statistics;
  statistics.pages_read.store(context.pages_read, kRelaxed);
  statistics.pages_written.store(context.pages_written, kRelaxed);
  statistics.resident_pages.store(context.table.held(), kRelaxed);
  statistics.quota_pages.store(context.frames.target(), kRelaxed);
  statistics.reserved_pages.store(context.frames.reserved(), kRelaxed);
}

}  // namespace farfence::host
