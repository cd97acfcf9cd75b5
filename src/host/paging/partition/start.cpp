#include "host/paging/partition/start.h"

namespace farfence::host {
namespace {

// Of a page that is mapped. A far one was put there by an earlier daemon, or by the process under a hold.
bool is_far(const channel::Channel& channel, Page page) {
  return !channel.foreign.test(page) &&
         (channel.used.test(page) || channel.holds.stop(page, /*write=*/false));
}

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

// Enters a page that is mapped already.
void adopt(PartitionCore& core, Page page, bool dirty) {
  if (!core.context.in_use(page)) return;
  if (core.context.table.state(page) == PageState::outbox) {
    if (!dirty) return core.outbox.show(page);
    core.outbox.withdraw(page);
  } else if (core.context.table.state(page) != PageState::absent) {
    return;
  }
  // A page that the process has moved here may have brought its protection along.
  const bool arriving = core.context.channel.holds.stop(page, /*write=*/false);
  dirty |= arriving || core.context.table.version(page) == kLostVersion;
  core.context.admit(page, dirty && core.context.committed(page), Arrival::fresh);
}

// docs/architecture.md, "Restart".
void take_over(PartitionCore& core) {
  if (core.context.channel.mailbox.fork_edges != 0) core.eviction.examiner().on_fork();
  core.calls.accept();
  core.context.rations_copies.set(core.context.channel.guarded_as_parent);
  // A report that the last daemon read and did not answer is not sent again. Nor is a bell rung again.
  core.context.space.wake({0, kArenaPages});
  core.context.surroundings.ring_evictor();
  core.context.surroundings.wake_caller();
}

}  // namespace

void start_partition(PartitionCore& core, std::span<const ResidentRun> resident, bool taking_over,
                     Instant now) {
  if (taking_over) core.eviction.restore();
  restore_outbox(core, now);
  InheritedPages& inherited = core.context.table.inherited;
  for (const auto& [pages, dirty] : resident) {
    for (Page page = pages.first; page < pages.end(); ++page) {
      if (!taking_over || is_far(core.context.channel, page))
        adopt(core, page, dirty || inherited.is_guarded(page));
    }
  }
  if (!taking_over) inherited.guard(resident, core.context.space, core.context.frames);
  if (taking_over && !core.context.channel.guarded_as_parent) inherited.recover(resident);
  inherited.start_counting(core.context.table);
  core.context.poisoned = taking_over || core.context.table.lost() != 0;
  if (taking_over) take_over(core);
  core.publish(now);
  core.review_gate();
}

}  // namespace farfence::host
