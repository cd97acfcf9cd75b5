#include "host/paging/partition/report.h"

#include "host/paging/partition/core.h"

namespace farfence::host {

PartitionReport report_of(PartitionCore& core) {
  ExtentMap& map = core.context.map;
  if (map.refresh() || core.context.drops.pending()) core.context.surroundings.wake_for_upkeep();
  core.publish_statistics();  // The next daemon counts on from those, and must report no less.
  const char* const frame =
      core.context.table.has_lacked_room() ? "room in state-dir" : "a frame of the cache";
  PartitionReport report{.resident_pages = core.context.table.held(),
                         .quota_pages = core.context.frames.target(),
                         .reserved_pages = core.context.frames.reserved(),
                         .lost_pages = core.context.table.lost(),
                         .misses = core.context.misses,
                         .faults = core.context.faults,
                         .pages_read = core.context.pages_read,
                         .pages_written = core.context.pages_written,
                         .read_ahead = core.context.policy.read_ahead_totals(),
                         .stalls = core.context.stalls.read(),
                         .miss_times = core.context.miss_times,
                         .write_protect_faults = core.context.write_protect_faults,
                         .longest_wait = std::min({Wait{core.room.waiting_since(), "room on the donors"},
                                                   Wait{core.faults.waiting_since(), frame},
                                                   Wait{core.loader.waiting_since(), "a page from a donor"},
                                                   Wait{core.calls.fork_waits_since(), "a fork"}}),
                         .shortage = core.repair.shortage(),
                         .reads_blocked = core.loader.blocked(),
                         .pages_in_doubt = core.repair.in_doubt()};
  report.stalls.of(StallKind::miss) = core.context.miss_times.sum;
  report.committed_extents = map.tally().count_committed();
  report.three_copy_extents = map.wanted() > kLeastCopies ? report.committed_extents : 0;
  report.extents_by_donors = map.tally().totals().by_donors;
  report.written_pages = core.context.table.written_pages();
  const auto add_risks = [&](const ExtentTotals& totals) {
    report.single_copy_extents += totals.single_copy;
    report.missing_third_extents += totals.missing_third;
    report.unchecked_extents += totals.unchecked;
    report.sourceless_extents += totals.sourceless;
    for (const auto& [donor, count] : totals.sole_copies) report.sole_copies[donor] += count;
    for (const auto& [holders, count] : totals.by_holders) report.extents_by_holders[holders] += count;
  };
  add_risks(map.tally().totals());
  if (Snapshot* snapshot = core.calls.snapshot()) add_risks(snapshot->clone_totals());
  return report;
}

}  // namespace farfence::host
