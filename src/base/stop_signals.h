#pragma once

#include <sys/signalfd.h>

#include <csignal>
#include <initializer_list>

#include "base/fd.h"
#include "base/result.h"

namespace farfence {

// Readable once SIGTERM, SIGINT or one of `others` has come. Call it before starting any thread: they inherit
// the mask.
inline Result<Fd> catch_stop_signals(std::initializer_list<int> others = {}) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  for (const int other : others) sigaddset(&signals, other);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  Fd fd(signalfd(-1, &signals, SFD_CLOEXEC));
  if (!fd) return fail_errno("cannot catch signals");
  return fd;
}

}  // namespace farfence
