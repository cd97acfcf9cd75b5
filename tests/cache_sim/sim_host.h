#pragma once

#include "bench/quotas/testbed.h"

namespace farfence::cache_sim {

// The shipped cache with simulated processes and a simulated clock. The programs' seeds decide everything.
std::unique_ptr<bench::Testbed> make_sim_host(const bench::HostSpec& spec);

}  // namespace farfence::cache_sim
