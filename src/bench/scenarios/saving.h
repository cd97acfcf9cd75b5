// How much of a program's memory can be far before it is 5% slower than its native twin, beside two scans.
#pragma once

#include "bench/scenarios/graph_store.h"

namespace farfence::bench {

// The server may also be an engine that joins.
Results run_saving(const Setup& setup, const GraphStore& options);

}  // namespace farfence::bench
