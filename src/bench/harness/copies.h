// Follows a repair in the cluster's status, while the jobs run on. A lost page ends the benchmark.
#pragma once

#include "bench/harness/job.h"

namespace farfence::bench {

void await_single_copies(Jobs& jobs);
// Gives the time at which status first showed that every page has two.
Instant await_two_copies(Jobs& jobs);
// Ends a host's daemon with this signal, starts another, and awaits two copies.
Instant restart_host(Jobs& jobs, pid_t daemon, int signal);

}  // namespace farfence::bench
