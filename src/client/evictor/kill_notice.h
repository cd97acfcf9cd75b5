#pragma once

#include <csignal>

#include "channel/channel.h"
#include "client/os/message.h"

namespace farfence::client {

// On the evictor thread, which has to borrow the program's standard error.
inline void tell_user(std::string_view lead, std::string_view reason, long own_pidfd) {
  if (const long borrowed = sys(SYS_pidfd_getfd, own_pidfd, STDERR_FILENO, 0); borrowed >= 0) {
    complain_through(static_cast<int>(borrowed), {lead, reason});
    sys(SYS_close, borrowed);
  }
}

inline void tell_of_kill(channel::KillNotice& notice, long own_pidfd) {
  tell_user("the host daemon is killing this process: ", notice.reason.view(), own_pidfd);
  notice.untold = false;
}

// Poison would do this too, but would also hide what the page holds.
inline void fail_write(channel::RefusedWrite& write, uintptr_t arena, long own_pidfd) {
  tell_user("SIGBUS: ", write.reason.view(), own_pidfd);
  siginfo_t signal{};
  signal.si_signo = SIGBUS;
  signal.si_code = SI_QUEUE;  // Only the kernel may send the codes of faults.
  signal.si_addr = reinterpret_cast<void*>(arena + (write.page * kPageBytes));
  sys(SYS_rt_tgsigqueueinfo, sys(SYS_getpid), write.thread, SIGBUS, &signal);
  write.untold = false;
}

}  // namespace farfence::client
