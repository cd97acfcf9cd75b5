#pragma once

#include "client/evictor/evictor.h"
#include "client/os/mutex.h"

namespace farfence::client {

// The program's threads' way to the daemon. They use it only while they hold `mutex`.
struct HostLink {
  // Waits for the answer, if need be until a daemon is back. Its value is left in the mailbox.
  farfence_error call(channel::Call call, PageRange pages = {}) {
    constexpr uint64_t kSpinMicroseconds = 200;  // Most answers come sooner.
    channel::Mailbox& mailbox = evictor.channel().mailbox;
    mailbox.call = call;
    mailbox.pages = pages;
    const uint32_t asked = mailbox.asked.fetch_add(1) + 1;
    evictor.ring();
    const SpinBudget spin(kSpinMicroseconds);
    for (uint32_t answered = mailbox.answered; answered != asked; answered = mailbox.answered) {
      if (spin.pause()) {
        sys(SYS_sched_yield);
      } else if (!sleep_while(mailbox.answered, answered, &kPatience)) {
        mutex.admit_unhandled_signals();
      }
    }
    return error_of(mailbox.refusal);
  }

  Mutex mutex;
  Evictor evictor;
};

}  // namespace farfence::client
