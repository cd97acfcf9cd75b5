// Go's children reset each signal's handler before they exec, by an inline call with all signals blocked. Its
// trap would kill them. So Go's function is replaced by one that unblocks SIGSYS for the length of that call.
#pragma once

#include <cstdint>

namespace farfence::client {

bool is_undiverted_go(uintptr_t handler);
// For a signal's handler. Does nothing unless that is Go's.
void divert_go_sigaction(uintptr_t handler);

}  // namespace farfence::client
