#pragma once

#include "admin/protocol.h"

namespace farfence::cli {

// Where a run's threads have lately waited, who had the scarcest thing, and what to do about it.
// Returns whether any wait is long.
bool print_waits(const admin::Json& run);

}  // namespace farfence::cli
