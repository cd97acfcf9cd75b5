#pragma once

#include "client/evictor/evictor.h"
#include "client/evictor/refusal_notices.h"
#include "client/evictor/timed_wait.h"
#include "client/os/mutex.h"

namespace farfence::client {

// The program's threads' way to the daemon. They use it only while they hold `mutex`.
struct HostLink {
  // Waits for the answer, if need be until a daemon is back. Its value is left in the mailbox.
  farfence_error call(channel::Call call, PageRange pages = {}) {
    const TimedWait wait(evictor.channel());
    channel::Mailbox& mailbox = evictor.channel().mailbox;
    mailbox.call = call;
    mailbox.pages = pages;
    const uint32_t previous = mailbox.asked.fetch_add(1);
    evictor.ring();
    spinner.spin_while(mailbox.answered, previous);
    while (mailbox.answered == previous) {
      if (!sleep_while(mailbox.answered, previous, &kPatience)) mutex.admit_unhandled_signals();
    }
    if (mailbox.refusal != channel::Refusal::none) notices.give(mailbox);
    return error_of(mailbox.refusal);
  }

  Mutex mutex;
  Evictor evictor;
  RefusalNotices notices;
  HopefulSpinner spinner;
};

}  // namespace farfence::client
