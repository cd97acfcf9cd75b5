#pragma once

#include <csignal>

#include "cli/local/cluster.h"

namespace farfence::cli {

using StartedNodes = std::map<std::string, pid_t>;  // By name.

// Starts the nodes that are not running, and returns once every host that answers sees every donor that
// answers. With `empty`, the donors among them start without their pages. It gives up once one of the blocked
// `interrupts` is pending. Even after a failure, the nodes in `started` are left running.
Result<> start_nodes(const LocalCluster& cluster, bool empty, const sigset_t& interrupts,
                     StartedNodes& started);

}  // namespace farfence::cli
