// A process that has not attached is known to the daemon only through /proc. It belongs to the run whose
// token is in its environment, or else to its parent's. That is good enough for a report, though it
// misses one that is stuck, or has detached and set its title. No run's life depends on it.
#pragma once

#include <map>

#include "channel/attach.h"

namespace farfence::host {

// Each process's run, given those that are known already.
using RunMembers = std::map<int, channel::RunToken>;
RunMembers find_run_members(RunMembers known);

}  // namespace farfence::host
