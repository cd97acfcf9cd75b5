#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

std::vector<std::string> speed_row_names();

// Measures these rows, or all if there are none, each beside its floor and its target.
Results run_speed(const Setup& setup, const std::vector<std::string>& only);

}  // namespace farfence::bench
