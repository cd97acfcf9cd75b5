#pragma once

#include "base/result.h"

namespace farfence::client {

// Guards far memory against system calls that bypass the C library, for this process and all that it becomes
// or starts. The daemon would not learn of such a call, and stale pages could come back.
Result<> install_call_filter();

}  // namespace farfence::client
