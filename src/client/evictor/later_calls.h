// Some system calls are first needed under pressure, perhaps days after the start. A filter that forbids one
// must stop the program now, whether by an error or by killing it.
#pragma once

#include "client/evictor/held_pages.h"
#include "client/os/failure.h"

namespace farfence::client {

struct Trial {
  const char* name;
  long result;
  long expected;
};

inline MaybeFailure first_forbidden(std::initializer_list<Trial> trials) {
  for (const Trial& trial : trials) {
    if (trial.result == trial.expected) continue;
    return Failure{FARFENCE_ERROR_SYSTEM, Message({trial.name,
                                                   " is forbidden, but paging needs it: allow that call "
                                                   "(for a unit or a container, see docs/deploy.md)"})};
  }
  return std::nullopt;
}

// On the evictor thread, which has the filters of the thread that attaches. No trial changes anything.
inline MaybeFailure try_later_calls() {
  // Paging goes on if these fail.
  for (const int number : {SYS_process_madvise, SYS_pread64, SYS_lseek, SYS_getdents64})
    sys(number, -1, 0, 0, 0, 0);
  sys(SYS_poll, nullptr, 0, 0);
  sys(SYS_sched_yield);

  const Word word = 0;
  return first_forbidden({{"mbind", migrate(0, 0), 0},
                          {"getrusage", sys(SYS_getrusage, RUSAGE_THREAD, nullptr), -EFAULT},
                          {"madvise", sys(SYS_madvise, 0, 0, MADV_DONTNEED_LOCKED), 0},
                          {"mprotect", sys(SYS_mprotect, 0, 0, kReadWrite), 0},
                          {"futex", sys(SYS_futex, &word, FUTEX_WAIT, 1, nullptr), -EAGAIN},
                          {"nanosleep", sys(SYS_nanosleep, nullptr, nullptr), -EFAULT},
                          {"write", sys(SYS_write, -1, nullptr, 0), -EBADF}});
}

// Under a foreign filter, memory_tie.h needs these.
inline MaybeFailure try_calls_of_aio() {
  return first_forbidden({{"io_setup", sys(SYS_io_setup, 1, nullptr), -EFAULT},
                          {"io_submit", sys(SYS_io_submit, 0, 0, nullptr), -EINVAL}});
}

}  // namespace farfence::client
