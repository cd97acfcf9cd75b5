// Serves the calls that call_filter.h turns into SIGSYS. A trap kills a thread that lacks the handler or has
// blocked the signal. So this library keeps the handler and keeps the signal unblocked, while the program
// sees its own action and mask, and gets every other SIGSYS as they say.
#pragma once

#include "client/attachment.h"

namespace farfence::client {

// May be repeated.
void serve_trapped_calls(CallHandler handler);
// For a thread that blocked the signal before libc's calls were served.
void unblock_traps();

// While it lives, the signal is blocked or ignored if the program thinks so, for a new program to inherit.
// It also begins any tracing that was put off for fear of the signal.
class SigsysForExec {
 public:
  SigsysForExec();
  SigsysForExec(const SigsysForExec&) = delete;
  ~SigsysForExec();

 private:
  SignalAction replaced_;
};

std::optional<long> handle_sigaction(Attachment& attachment, const SystemCall& call);
std::optional<long> handle_sigprocmask(const SystemCall& call);

}  // namespace farfence::client
