#include "host/paging/partition/rebuild.h"

#include <algorithm>

#include "host/paging/fetching/guard_dirty.h"

namespace farfence::host {
namespace {

// In one step. Faults may wait meanwhile.
constexpr Extent kMostExtents = 256;
constexpr uint64_t kEnoughPages = 2 * kExtentPages;

// Of a page that is mapped. A far one was put there by an earlier daemon, or by the process under a hold.
bool is_far(const channel::Channel& channel, Page page) {
  return !channel.foreign.test(page) &&
         (channel.used.test(page) || channel.holds.stop(page, /*write=*/false));
}

PageRange pages_of(Extent first, Extent end) { return {first_page_of(first), first_page_of(end - first)}; }

// Under the lock. Takes the extent's runs off the front of `resident`, and returns how many pages they have.
uint64_t enter_extent(PartitionCore& core, Extent extent, std::span<const ResidentRun>& resident) {
  const auto is_beyond = [&](const ResidentRun& run) { return extent_of(run.pages.first) != extent; };
  const std::span own(resident.begin(), std::ranges::find_if(resident, is_beyond));
  resident = resident.subspan(own.size());
  PageTable& table = core.context.table;
  if (!table.unrecovered.contains(extent)) return 0;
  core.context.map.restore(extent);
  table.unrecovered.erase(extent);
  if (own.empty()) return 0;

  table.prepare(extent);
  const SparsePages::Bits known = table.unrecovered.known_in(extent);
  uint64_t count = 0;
  for (const auto& [pages, unprotected, zeros] : own) {
    for (Page page = pages.first; page < pages.end(); ++page) {
      if (!known[page % kExtentPages]) adopt_left(core, page, unprotected, zeros);
    }
    if (unprotected || !zeros) count += pages.count;
  }
  table.expect_unrecovered(minus_or_zero(table.unrecovered_pages(), count));
  if (core.context.channel.mailbox.fork_edges != 0) core.eviction.examiner().note_dirty_pages_in(extent);
  return count;
}

// The first from `extent` on that may have a far page mapped.
Extent next_in_use(const Context& context, Extent extent) {
  const Extent marked = context.channel.on_touch.find(true, extent, kArenaExtents);
  while (extent < marked && !context.replicas.record.groups_used[extent / kGroupExtents])
    extent += kGroupExtents - (extent % kGroupExtents);
  return std::min(extent, marked);
}

void restore_copies_before(PartitionCore& core, Extent end) {
  // A walk would otherwise never catch up, and would judge every new extent once more.
  for (int left = 3; left != 0 && core.context.map.refresh(); --left) continue;
  core.context.map.restore_before(end);
  core.charge.review();
}

}  // namespace

void adopt(PartitionCore& core, Page page, bool dirty, bool zeros) {
  if (!core.context.has_room_or_mark(page)) return;
  if (core.context.table.state(page) == PageState::outbox) {
    if (!dirty) return core.outbox.show(page);
    core.outbox.withdraw(page);
  } else if (core.context.table.state(page) != PageState::absent) {
    return;
  }
  // A page that the process has moved here may have brought its protection along.
  const bool arriving = core.context.channel.holds.stop(page, /*write=*/false) && !zeros;
  // Releases up to 0.7.0 left some pages that they had called dirty protected, and unguarded.
  const bool was_dirty = core.context.channel.unprotected.test(page);
  const wire::Version version = core.context.table.version(page);
  if (!dirty && (arriving || was_dirty || version == kLostVersion)) {
    guard_dirty(core.context, page);
    dirty = true;
  }
  if (zeros && !dirty && version == 0) return core.context.table.set_state(page, PageState::zeros);
  core.context.admit(page, dirty && core.context.committed(page), Arrival::fresh);
}

void adopt_left(PartitionCore& core, Page page, bool unprotected, bool zeros) {
  if (!is_far(core.context.channel, page)) return;
  InheritedPages& inherited = core.context.table.inherited;
  adopt(core, page, unprotected || inherited.is_guarded(page), zeros);
  inherited.recover(page, /*is_untouched=*/!unprotected && !core.context.channel.guarded_as_parent);
}

void recover_extents_of(PartitionCore& core, FaultList& faults) {
  const auto cannot_be_recovered = [&](const Fault& fault) {
    const Extent extent = extent_of(fault.page);
    if (extent >= kArenaExtents || !core.context.table.unrecovered.contains(extent)) return false;
    const auto resident = core.context.surroundings.resident(pages_of(extent, extent + 1));
    if (!resident) {
      core.context.space.wake({fault.page, 1});
      return true;
    }
    std::span<const ResidentRun> runs = *resident;
    const PartitionCore::Lock lock(core.mutex);
    enter_extent(core, extent, runs);
    return false;
  };
  faults.erase(std::ranges::remove_if(faults, cannot_be_recovered).begin(), faults.end());
}

bool recover_more_extents(PartitionCore& core) {
  PageTable& table = core.context.table;
  Extent extent = next_in_use(core.context, table.unrecovered.first());
  const Extent end = std::min(extent + core.extents_to_recover, kArenaExtents);
  const auto resident = core.context.surroundings.resident(pages_of(extent, end));
  if (!resident) return false;

  PartitionCore::Lock lock(core.mutex);
  std::span<const ResidentRun> runs = *resident;
  const Extent first = extent;
  restore_copies_before(core, end);
  for (uint64_t pages = 0; extent < end && pages < kEnoughPages; ++extent)
    pages += enter_extent(core, extent, runs);
  core.extents_to_recover = extent < end ? extent - first : std::min(2 * (end - first) + 1, kMostExtents);
  if (extent == kArenaExtents) table.expect_unrecovered(0);
  table.unrecovered.erase_before(extent);
  lock.unlock();
  if (extent != kArenaExtents) return true;
  core.context.surroundings.wake_for_upkeep();
  core.context.surroundings.wake_for_faults();
  return true;
}

bool restore_more_copies(PartitionCore& core) {
  const PartitionCore::Lock lock(core.mutex);
  const ExtentMap& map = core.context.map;
  restore_copies_before(core, std::min(map.restored_before() + kMostExtents, kArenaExtents));
  return !map.is_restored();
}

}  // namespace farfence::host
