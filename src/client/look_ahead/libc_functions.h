// The functions of libc that a machine does whole, in place of following their instructions.
#pragma once

#include "client/look_ahead/machine.h"

namespace farfence::client::look {

// Null if none begins there.
Op::Run libc_function_at(uintptr_t address);

}  // namespace farfence::client::look
