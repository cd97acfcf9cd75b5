#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

// Under a graph service and two rewriting scans, which hold `bytes` together: pauses a donor, kills one,
// kills a second, then kills and restarts them all, and finally rereads every page.
Results run_donor_failures(Setup setup, uint64_t bytes);
// Under the same jobs, one donor is restarted in order and another after a kill. Then an idle host is
// forgotten.
Results run_restarts(Setup setup, uint64_t bytes);

// The time that a new reservation takes when a neighbour fills the cache with clean pages, or dirty ones.
std::vector<Figure> time_reservations(const Setup& setup);

}  // namespace farfence::bench
