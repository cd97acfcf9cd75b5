#pragma once

#include "host/daemon/processes/served_process.h"

namespace farfence::host {

// In the same order. A worker may hold a partition's lock in a call that its process holds up for ever. The
// report on that one then comes from its records, and counts none of its copies. Safe for any thread.
std::vector<PartitionReport> reports_on(std::span<const std::shared_ptr<ServedProcess>> processes);

}  // namespace farfence::host
