#pragma once

#include "bench/measure/recording.h"
#include "bench/workloads/options.h"

namespace farfence::bench {

// Fills the workload's memory, warms up, and then runs queries in this process for `duration`. It ends early
// at an interrupt or a wrong read. The report covers the time after the warm-up; its wrong reads, all of it.
Report run_workload(const WorkloadOptions& options, Duration duration, Meter& meter);

}  // namespace farfence::bench
