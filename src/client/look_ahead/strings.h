// Operations that stand for a string instruction, or for the whole of one of libc's string functions. Those
// use wide vectors and masks, which the interpreter lacks.
#pragma once

#include "client/look_ahead/machine.h"

namespace farfence::client::look {

// movs and stos. `b` has the count of elements, and `scale` the logarithm of their size.
Op* move_string(Machine& machine, Op& op);
Op* store_string(Machine& machine, Op& op);

// What does all but the return of the function at this address, or null.
Op::Run string_function_at(uintptr_t address);

}  // namespace farfence::client::look
