// What allocators' and runtimes' habits cost in memory that fits its reservation, against a native twin.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

std::vector<std::string> habit_names();
std::vector<std::string> allocator_names();

// Each of these habits with each of these allocators, or runtimes, that can have it.
Results run_habits(Setup setup, const std::vector<std::string>& habits,
                   const std::vector<std::string>& allocators);

}  // namespace farfence::bench
