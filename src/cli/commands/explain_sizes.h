// What `explain` makes of a run's curve: a few sizes, and the reservation that a slowdown needs.
#pragma once

#include "base/result.h"
#include "cli/terminal.h"

namespace farfence::cli {

// As a factor, from 1.1, 1.1x or 10%.
Result<double> parse_slowdown(std::string_view text);

// In whole MiB. Null if the curve has not been measured, or no size on it is enough.
Json reservation_for(const Json& run, double slowdown);

void print_sizes(const Json& run);
void print_advice(const Json& run, double slowdown, bool waits_long);

}  // namespace farfence::cli
