// A process that has not attached is known to the daemon only through /proc. It belongs to the run whose
// token is in its environment, or else to its parent's. Both functions read a file of every process on the
// machine, and leave out those that are stuck.
#pragma once

#include <map>
#include <vector>

#include "channel/attach.h"

namespace farfence::host {

std::vector<int> processes_bearing(const channel::RunToken& token);

// Each process's run, given those that are known already.
using RunMembers = std::map<int, channel::RunToken>;
RunMembers find_run_members(RunMembers known);

}  // namespace farfence::host
