#pragma once

#include "host/daemon/processes/processes.h"

namespace farfence::host {

// A launcher may be large enough to own its run's reservation before the service starts. It is known by doing
// nothing but wait for its children, and then yields to them. Returns when to call again.
Instant pass_over_launchers(const Processes& processes, Instant now);

}  // namespace farfence::host
