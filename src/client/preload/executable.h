#pragma once

#include <optional>

#include "client/os/message.h"

namespace farfence::client {

// Why the program at `path`, or the interpreter on its #! line, would ignore the preload library and so run
// in local memory. Nothing if it would not, or if exec is going to fail by itself.
std::optional<Message> why_not_preloadable(const char* path);

}  // namespace farfence::client
