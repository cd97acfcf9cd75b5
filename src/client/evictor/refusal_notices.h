#pragma once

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
    if (!enabled_ || mailbox.reason.view().empty() || (given_ & cause) != 0) return;
    if (complain({mailbox.reason.view()}, 0)) given_ |= cause;  // It is not worth a wait.
  }

 private:
  bool enabled_ = false;
  uint32_t given_ = 0;
};

}  // namespace farfence::client
