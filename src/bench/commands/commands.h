// Each adds some benchmarks to `farfence bench`, and what they start to `farfence bench workload`.
#pragma once

#include <CLI/CLI.hpp>

namespace farfence::bench {

// store, service and saving.
void add_twin_commands(CLI::App& bench, CLI::App& workloads);
// habits, large, together and leaving.
void add_cost_commands(CLI::App& bench, CLI::App& workloads);

}  // namespace farfence::bench
