// What `explain` makes of a run's curve: a few sizes, and the reservation that a slowdown needs.
#pragma once

#include "cli/terminal.h"

namespace farfence::cli {

// In whole MiB. Null if the run's need is not known, or the host would refuse it.
Json reservation_for(const Json& run, double slowdown);

// The curve goes by a miss's usual time. While misses take much longer, this raises it to what was measured.
Json with_long_waits(Json run);

void print_sizes(const Json& run);
void print_goal(const Json& goal);
void print_advice(const Json& run, double slowdown);

}  // namespace farfence::cli
