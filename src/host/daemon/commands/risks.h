// The one judgement of where pages are, for every answer to an operator.
#pragma once

#include <set>
#include <span>

#include "host/daemon/commands/commands.h"
#include "host/fleet/fleet.h"
#include "host/paging/partition/report.h"

namespace farfence::host {

// So that a donor that died a moment ago is not reported as holding copies. False if that takes too long.
[[nodiscard]] bool hear_from_donors(Fleet& fleet, const std::set<DonorIndex>& except = {});

// An extent is held only by the donors that are up, and whose copies are complete and checked.
uint64_t extents_in_fewer_domains(size_t least, const PartitionReport& report,
                                  std::span<const DonorReport> donors);
// Judges the report's extents in that way, and adds their risks to the total.
void add_risks(PartitionReport& total, PartitionReport& report, std::span<const DonorReport> donors,
               bool donors_heard);

// The processes that could lose pages with those donors, which are named by their addresses or identities.
// Those that are out of reach count as lost too.
admin::Json at_risk(const HostParts& host, const std::set<std::string>& named);

}  // namespace farfence::host
