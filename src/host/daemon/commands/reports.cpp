#include "host/daemon/commands/reports.h"

#include <list>

#include "base/side_thread.h"

namespace farfence::host {
namespace {

constexpr Duration kStuckAfter = 5s;

struct Stuck {
  const ServedProcess* process;  // The thread keeps it alive.
  Instant since;
  SideThread thread;
};

std::mutex stuck_mutex;
std::list<Stuck> stuck;

Instant stuck_since(const ServedProcess& process) {
  const std::lock_guard lock(stuck_mutex);
  stuck.remove_if([](const Stuck& one) { return one.thread.has_ended(); });
  const auto found = std::ranges::find(stuck, &process, &Stuck::process);
  return found != stuck.end() ? found->since : kNever;
}

PartitionReport from_records(const ServedProcess& process, Instant since) {
  const auto& statistics = process.origin().link.channel().statistics;
  PartitionReport report{.misses = statistics.misses,
                         .faults = statistics.faults,
                         .pages_read = statistics.pages_read,
                         .pages_written = statistics.pages_written,
                         .longest_wait = {since, "the lock of its address space"}};
  const PartitionRecord& record = process.origin().replicas->record;
  for (Extent extent = 0; extent < kArenaExtents; ++extent) {
    if (!record.groups_used[extent / kGroupExtents] || !record.extents[extent].committed) continue;
    ++report.committed_extents;
    for (const CopyRef copy : record.extents[extent].copies) {
      if (copy.id != 0) ++report.sole_copies[static_cast<DonorIndex>(copy.donor)];
    }
  }
  if (record.copies() > kLeastCopies) report.three_copy_extents = report.committed_extents;
  DonorSet nobody;
  nobody.fill(kMaxDonors);
  report.extents_by_holders[nobody] = report.committed_extents;
  return report;
}

PartitionReport report_on(ServedProcess& process) {
  const Instant since = stuck_since(process);
  return since == kNever ? process.report() : from_records(process, since);
}

}  // namespace

// It begins again for each process that turns out to be stuck.
std::vector<PartitionReport> reports_on(std::span<const std::shared_ptr<ServedProcess>> processes) {
  if (processes.empty()) return {};
  while (true) {
    const auto current = std::make_shared<std::atomic<const ServedProcess*>>();
    const auto task = std::make_shared<std::packaged_task<std::vector<PartitionReport>()>>(
        [current, all = std::vector<std::weak_ptr<ServedProcess>>(processes.begin(), processes.end())] {
          std::vector<PartitionReport> reports;
          for (const auto& each : all) {
            const auto process = each.lock();  // If it gets stuck, it keeps no other from being freed.
            *current = process.get();
            if (process) reports.push_back(report_on(*process));
          }
          return reports;
        });
    auto reports = task->get_future();
    SideThread thread([task] { (*task)(); });
    if (thread.await_end(kStuckAfter)) return reports.get();
    const std::lock_guard lock(stuck_mutex);
    stuck.push_back({*current, clock_now() - kStuckAfter, std::move(thread)});
  }
}

ProcessReports reports_at_one_instant(std::span<const std::shared_ptr<ServedProcess>> processes,
                                      Cache& cache) {
  ProcessReports reports;
  for (PartitionReport& report : reports_on(processes))
    reports.emplace_back(processes[reports.size()], std::move(report));
  cache.while_still([&] {
    for (auto& [process, report] : reports) {
      report.resident_pages = process->frames().held();
      report.quota_pages = process->frames().target();
      report.reserved_pages = process->frames().reserved();
    }
  });
  return reports;
}

}  // namespace farfence::host
