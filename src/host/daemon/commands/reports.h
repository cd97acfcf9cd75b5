#pragma once

#include "host/daemon/processes/served_process.h"

namespace farfence::host {

// In the same order. A worker may hold a partition's lock in a call that its process holds up for ever. The
// report on that one then comes from its records, and counts none of its copies. Safe for any thread.
std::vector<PartitionReport> reports_on(std::span<const std::shared_ptr<ServedProcess>> processes);

// Frames and quotas move between processes all the time. Only those of one instant add up.
using ProcessReports = std::vector<std::pair<std::shared_ptr<ServedProcess>, PartitionReport>>;
ProcessReports reports_at_one_instant(std::span<const std::shared_ptr<ServedProcess>> processes,
                                      Cache& cache);

}  // namespace farfence::host
