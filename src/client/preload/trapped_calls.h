// Serves the calls on far memory that bypass libc. The launcher's filter turns them into SIGSYS, so this
// library keeps that signal's handler, and passes every other SIGSYS on to the action that the program asked
// for. If the thread has blocked the signal, the kernel kills the process.
#pragma once

#include "client/attachment.h"

namespace farfence::client {

// Once libc's rt_sigaction goes to handle_sigaction.
void serve_trapped_calls();

std::optional<long> handle_sigaction(Attachment& attachment, const SystemCall& call);

}  // namespace farfence::client
