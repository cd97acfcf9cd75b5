#pragma once

#include <csignal>

#include "cli/local/cluster.h"

namespace farfence::cli {

// Starts the nodes that are not running, and returns how many, once every host that answers sees every donor
// that answers. With `empty`, the donors among them start without their pages. On failure, or once one of the
// blocked `interrupts` is pending, it stops them again.
Result<size_t> start_nodes(const LocalCluster& cluster, bool empty, const sigset_t& interrupts);

}  // namespace farfence::cli
