// What farfence costs apart from misses. Each is measured small and large.
#pragma once

#include "bench/scenarios/mix.h"

namespace farfence::bench {

// Of the host daemon and of the mean donor, with no programs and with 48 that touch nothing.
std::vector<Figure> measure_idle_cpu(const Setup& setup);
// From starting `farfence run -- true` to its end.
std::vector<Figure> time_run_start(const Setup& setup);
// malloc, mmap, fork and exit, against the same program outside farfence.
std::vector<Figure> time_memory_calls(const Setup& setup);
std::vector<Figure> time_status(const Setup& setup);

}  // namespace farfence::bench
