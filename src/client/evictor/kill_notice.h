// What the evictor tells the program's user for the daemon.
#pragma once

#include <optional>

#include "channel/channel.h"

namespace farfence::client {

// The evictor borrows the program's standard error through `own_pidfd`. A foreign seccomp filter may kill for
// that call, so it is given none there, and the thread that gets the signal speaks for it.

void tell_of_kill(channel::KillNotice& notice, std::optional<long> own_pidfd);
// Poison would do this too, but would also hide what the page holds.
void fail_write(channel::RefusedWrite& write, uintptr_t arena, std::optional<long> own_pidfd);

}  // namespace farfence::client
