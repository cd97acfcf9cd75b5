#include "host/paging/partition/start.h"

#include "host/paging/partition/rebuild.h"

namespace farfence::host {
namespace {

// What an earlier daemon left there, or a parent.
void restore_outbox(PartitionCore& core, Instant now) {
  for (uint32_t slot = 0; slot < channel::kOutboxSlots; ++slot) {
    if (core.context.channel.outbox_pages[slot] == 0) continue;
    const Page page = core.context.channel.outbox_pages[slot] - 1;
    // A page whose bit says resident came back from the outbox, though the process may have dropped it since.
    const bool unwritten = core.context.committed(page) &&
                           core.context.table.state(page) == PageState::absent &&
                           !core.context.channel.resident.test(page);
    if (unwritten && core.outbox.lend_exactly(slot)) {
      core.outbox.fill(slot, page, now);
    } else {
      core.context.channel.outbox_pages[slot] = 0;
    }
  }
}

// Orders and the outbox name pages of any extent, and cannot wait until that is recovered.
void restore_copies_of_leaving_pages(PartitionCore& core, std::span<const Page> in_outbox) {
  const auto restore = [&](PageRange pages) {
    for (Page page = pages.first; pages.within_arena() && page < pages.end(); ++page)
      core.context.map.restore(extent_of(page));
  };
  for (const Page page : in_outbox) restore({page, 1});
  for (const channel::Order& order : core.context.channel.orders) {
    const uint32_t count =
        order.settled == order.issued ? 0 : std::min(order.step_count, channel::kOrderSteps);
    for (const channel::Step step : std::span(order.steps).first(count)) {
      if (step.pages.count <= channel::kOrderPages) restore(step.pages);
    }
  }
}

}  // namespace

void start_partition(PartitionCore& core, std::span<const ResidentRun> resident, Instant now) {
  core.context.gate.close();
  restore_outbox(core, now);
  InheritedPages& inherited = core.context.table.inherited;
  for (const auto& [pages, dirty, zeros] : resident) {
    for (Page page = pages.first; page < pages.end(); ++page)
      adopt(core, page, dirty || inherited.is_guarded(page), zeros);
  }
  inherited.guard(resident, core.context.space, core.context.frames);
  inherited.start_counting(core.context.table);
  core.context.poisoned = core.context.table.lost() != 0;
  core.publish(now);
}

void take_partition_over(PartitionCore& core, const Leftovers& leftovers, Instant now) {
  PageTable& table = core.context.table;
  core.context.gate.close();
  table.unrecovered.begin();
  restore_copies_of_leaving_pages(core, leftovers.in_outbox);
  core.eviction.restore();
  restore_outbox(core, now);
  for (const auto& [pages, unprotected, zeros] : leftovers.resident_in_outbox) {
    for (Page page = pages.first; page < pages.end(); ++page) adopt_left(core, page, unprotected, zeros);
  }
  // Before any load. If the last daemon had begun to forget the listed pages, it has left its turn to this
  // one.
  core.context.drops.catch_up();
  table.expect_unrecovered(minus_or_zero(leftovers.frames, table.held()));
  table.inherited.start_counting(table);
  core.context.poisoned = true;
  core.context.channel.getting_zeros = PageRange{};
  core.calls.accept();
  core.context.rations_copies.set(core.context.channel.guarded_as_parent);
  // A report that the last daemon read and did not answer is not sent again. Nor is a bell rung again.
  core.context.space.wake({0, kArenaPages});
  core.context.surroundings.ring_evictor();
  core.context.surroundings.wake_caller();
  core.publish(now);
}

}  // namespace farfence::host
