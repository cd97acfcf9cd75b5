#pragma once

#include "channel/channel.h"
#include "client/os/message.h"

namespace farfence::client {

// On the evictor thread, which has to borrow the program's standard error.
inline void tell_of_kill(channel::KillNotice& notice, long own_pidfd) {
  if (const long borrowed = sys(SYS_pidfd_getfd, own_pidfd, STDERR_FILENO, 0); borrowed >= 0) {
    complain_through(static_cast<int>(borrowed),
                     {"the host daemon is killing this process: ", notice.reason.view()});
    sys(SYS_close, borrowed);
  }
  notice.untold = false;
}

}  // namespace farfence::client
