// Hands a runtime its settings, as the answer when it first asks libc for its variable of options. So its
// command line and its environment stay as they are, and its children inherit nothing.
#pragma once

#include "channel/attach.h"
#include "client/os/failure.h"
#include "client/preload/runtime_settings.h"

namespace farfence::client {

// Once, after libc's calls have been diverted. It leaves any other program alone.
MaybeFailure prepare_runtime(const channel::RunSpec& spec, TextList arguments, TextList environment);

// Whether the program is a JVM that was asked for that collector.
bool has_zgc();

}  // namespace farfence::client
