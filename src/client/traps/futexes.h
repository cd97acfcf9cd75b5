// Some futex operations write to their word. The kernel does not wait for userfaultfd to make that possible,
// and fails with EFAULT, on which glibc aborts.
#pragma once

#include "client/os/kernel.h"

namespace farfence::client {

struct WritingFutexOperation {
  int command;
  int argument;  // The one that points to the word.
};

inline constexpr std::array<WritingFutexOperation, 7> kWritingFutexOperations{{{FUTEX_WAKE_OP, 4},
                                                                               {FUTEX_LOCK_PI, 0},
                                                                               {FUTEX_LOCK_PI2, 0},
                                                                               {FUTEX_TRYLOCK_PI, 0},
                                                                               {FUTEX_UNLOCK_PI, 0},
                                                                               {FUTEX_WAIT_REQUEUE_PI, 4},
                                                                               {FUTEX_CMP_REQUEUE_PI, 4}}};
inline constexpr uint32_t kFutexCommandBits = FUTEX_PRIVATE_FLAG - 1;

}  // namespace farfence::client
