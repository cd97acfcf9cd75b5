#pragma once

#include "admin/protocol.h"

namespace farfence::host {

class Processes;
class Runs;
struct Run;

// Adds "container" and "pod" to a report on the run, or on one of its processes, if it has those.
void name_container(admin::Json& report, const Run& run);

// Those of its processes that are large, and not paged.
admin::Json describe_unpaged(const Runs& runs, const Run& run);

// For each run: its processes, how many of them are not paged, and their private memory that is outside the
// cache. That is what small processes and static programs have, and stacks and local mappings.
admin::Json describe_local_memory(const Runs& runs, const Processes& processes);

}  // namespace farfence::host
