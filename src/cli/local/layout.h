// From the options of `up` to the nodes of a local cluster.
#pragma once

#include "cli/local/cluster.h"

namespace farfence::cli {

// The options that a cluster remembers.
Options layout_options();

// Adds the nodes that `given`, over the cluster's earlier settings, asks for and the cluster lacks.
// A node that exists keeps its settings. Returns the options that were changed to no effect.
Result<std::vector<std::string>> grow(LocalCluster& cluster, const Settings& given);

}  // namespace farfence::cli
