#pragma once

#include <poll.h>

#include "channel/channel.h"
#include "client/os/message.h"

namespace farfence::client {

// malloc and fork can say only ENOMEM, so under `farfence run` the daemon's reason goes to standard error.
class RefusalNotices {
 public:
  void enable() { enabled_ = true; }

  // Once for each cause, since a program may well cope, and ask again and again.
  void give(const channel::Mailbox& mailbox) {
    const uint32_t cause = 1U << static_cast<uint32_t>(mailbox.refusal) % 32;
    if (!enabled_ || mailbox.reason.view().empty() || (given_ & cause) != 0 || !stderr_is_ready()) return;
    given_ |= cause;
    complain({mailbox.reason.view()});
  }

 private:
  // A notice is not worth a wait on a full pipe, nor the SIGPIPE of a closed one.
  static bool stderr_is_ready() {
    pollfd error{.fd = STDERR_FILENO, .events = POLLOUT};
    return sys(SYS_poll, &error, 1, 0) == 1 && error.revents == POLLOUT;
  }

  bool enabled_ = false;
  uint32_t given_ = 0;
};

}  // namespace farfence::client
