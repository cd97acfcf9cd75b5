#pragma once

#include "base/result.h"

namespace farfence::host {

// Takes a page of the daemon's own through all that far pages go through. A kernel's version does not show
// that it does so rightly, and one that did not could lose writes without an error.
Result<> try_out_kernel();

}  // namespace farfence::host
