// Go's children reset each signal's handler before they exec, by an inline call with all signals blocked. Its
// trap would kill them. So Go's function is replaced by one that unblocks SIGSYS for the length of that call.
#pragma once

#include <cstdint>

namespace farfence::client {

// For each handler of SIGSYS that the program sets: Go resets only the signals that it handles. Does nothing
// unless the handler is Go's.
void divert_go_sigaction(uintptr_t handler);

}  // namespace farfence::client
