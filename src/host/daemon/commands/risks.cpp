#include "host/daemon/commands/risks.h"

#include <algorithm>
#include <thread>

#include "host/daemon/commands/reports.h"
#include "host/daemon/host_daemon.h"
#include "host/daemon/processes/processes.h"
#include "net/address.h"

namespace farfence::host {

using admin::Json;

bool hear_from_donors(Fleet& fleet, const std::set<DonorIndex>& except) {
  const Instant asked = clock_now();
  while (!fleet.hear_afresh(asked, Health::up, clock_now(), except)) {
    if (clock_now() - asked >= 2s) return false;
    std::this_thread::sleep_for(500us);
  }
  return true;
}

uint64_t extents_in_fewer_domains(size_t least, const PartitionReport& report,
                                  std::span<const DonorReport> donors) {
  uint64_t extents = 0;
  for (const auto& [holders, count] : report.extents_by_holders) {
    std::set<uint32_t> domains;
    for (const DonorIndex holder : holders) {
      if (holder < donors.size() && donors[holder].view.up()) domains.insert(donors[holder].view.domain);
    }
    if (domains.size() < least) extents += count;
  }
  return extents;
}

void add_risks(PartitionReport& total, PartitionReport& report, std::span<const DonorReport> donors,
               bool donors_heard) {
  if (report.single_copy_extents != 0) total.shortage = std::max(total.shortage, report.shortage);
  report.single_copy_extents =
      donors_heard ? extents_in_fewer_domains(kLeastCopies, report, donors) : report.committed_extents;
  if (!donors_heard) report.missing_third_extents = report.three_copy_extents;
  if (donors_heard && report.three_copy_extents != 0)
    report.missing_third_extents = extents_in_fewer_domains(kMostCopies, report, donors);
  total.three_copy_extents += report.three_copy_extents;
  total.missing_third_extents += report.missing_third_extents;
  total.committed_extents += report.committed_extents;
  total.single_copy_extents += report.single_copy_extents;
  total.unchecked_extents += report.unchecked_extents;
  total.sourceless_extents += report.sourceless_extents;
  total.pages_in_doubt |= report.pages_in_doubt;
  total.reads_blocked |= report.reads_blocked;
  total.lost_pages += report.lost_pages;
  for (const auto& [donor, count] : report.sole_copies) total.sole_copies[donor] += count;
}

Json at_risk(const HostParts& host, const std::set<std::string>& named) {
  if (!hear_from_donors(host.fleet)) return admin::error("it could not hear its donors in time");
  std::vector<DonorReport> donors = host.fleet.report();
  for (DonorReport& donor : donors) {
    if (named.contains(net::to_string(donor.view.address)) ||
        named.contains(fmt::format("{:016x}", donor.identity)))
      donor.view.health = Health::down;
  }
  // The children first, so that one which adopts its partition meanwhile is not missed.
  const auto children = host.processes.newborn();
  auto processes = host.processes.census().living;
  for (const auto& child : children) {
    if (std::ranges::count(processes, child) == 0) processes.push_back(child);
  }
  Json hit = Json::array();
  for (const auto& [process, report] : reports_at_one_instant(processes, host.cache)) {
    const uint64_t extents = extents_in_fewer_domains(1, report, donors);
    if (extents == 0) continue;
    hit.push_back({{"name", host.runs.spec_of(*process->origin().run).name.view()},
                   {"host", host.options.name},
                   {"pid", process->pid()},
                   {"bytes", extents * kExtentBytes}});
  }
  return {{"processes", std::move(hit)}};
}

}  // namespace farfence::host
