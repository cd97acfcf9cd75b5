#pragma once

#include "base/result.h"

namespace farfence::client {

// Traps the system calls on far memory that bypass the C library, in this process and all that it becomes or
// starts: see preload/trapped_calls.h. The daemon would not learn of such a call, and stale pages could come
// back.
Result<> install_call_filter();

}  // namespace farfence::client
