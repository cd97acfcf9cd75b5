#pragma once

#include "cli/fleet/fleet.h"

namespace farfence::cli {

// What looking ahead has gained a run, or else whether it may pay.
void print_looks(const Json& run);

}  // namespace farfence::cli
