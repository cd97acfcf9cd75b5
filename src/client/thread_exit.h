// When a thread ends, the kernel marks the robust mutexes that it holds, and clears the word that its joiner
// waits on. By then it no longer waits for userfaultfd, so it skips any of them that is on an absent or clean
// far page, and the waiters would hang. The thread therefore does both itself, first.
#pragma once

#include "client/memory/arena.h"

namespace farfence::client {

// Returns only if the kernel can be left to end the thread.
void prepare_thread_exit(const Arena& arena, int status);

}  // namespace farfence::client
