#pragma once

#include "client/os/libc_detours.h"

namespace farfence::client {

// If it is set before the program runs, each diverted or trapped call goes to it, and it has `serve` do the
// rest.
using AroundCalls = std::optional<long> (*)(SystemCall& call, CallHandler serve);
inline constinit AroundCalls around_calls = nullptr;

}  // namespace farfence::client
