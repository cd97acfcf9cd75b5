#pragma once

#include "admin/protocol.h"

namespace farfence::cli {

// Where a run's threads have lately waited, who had the scarcest thing, and what to do about it.
void print_waits(const admin::Json& run);
bool waits_long(const admin::Json& run);
// By what its threads have really waited for pages. It must have waits.
double slowdown_by_waits(const admin::Json& run);

}  // namespace farfence::cli
