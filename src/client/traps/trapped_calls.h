// Serves the calls that call_filter.h turns into SIGSYS. A trap kills a thread that lacks the handler or has
// blocked the signal. So this library keeps the handler and keeps the signal unblocked, while the program
// sees its own action and mask, and gets every other SIGSYS as they say.
#pragma once

#include <linux/filter.h>

#include "client/attachment.h"
#include "client/traps/sigsys_mask.h"

namespace farfence::client {

// Once, on the first thread.
void serve_trapped_calls(const Attachment& attachment, CallHandler handler);

// Before the program installs a seccomp filter, which may kill for this library's calls.
void prepare_for_programs_filter(const sock_fprog* filter);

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

}  // namespace farfence::client
