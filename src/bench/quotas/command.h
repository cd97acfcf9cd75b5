#pragma once

#include "bench/quotas/experiment.h"

namespace CLI {
class App;
}

namespace farfence::bench {

// Gives `app` the options that choose and scale the quota cases, and makes it run them on these testbeds.
void make_quotas_command(CLI::App& app, TestbedFactory make_testbed);

}  // namespace farfence::bench
