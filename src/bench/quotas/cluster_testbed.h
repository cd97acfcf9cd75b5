#pragma once

#include "bench/quotas/testbed.h"

namespace farfence::bench {

// Real processes, on a local cluster that lasts as long as the testbed.
std::unique_ptr<Testbed> make_cluster_testbed(const HostSpec& spec);

}  // namespace farfence::bench
