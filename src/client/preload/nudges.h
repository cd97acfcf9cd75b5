// The process's side of channel::Nudges.
#pragma once

#include <csignal>

#include "client/attachment.h"

namespace farfence::client {

// Offers the calling thread, if its run is to spin. It may be called again, as in a child of fork.
void offer_thread_for_nudges(const Attachment& attachment);
// As the thread ends.
void withdraw_thread_from_nudges(const Attachment& attachment);
// Before the program replaces the thread's alternate signal stack.
void expect_signal_stack(const Attachment& attachment, const stack_t& stack);

// What a nudged thread does, in the handler of SIGSYS and with every signal blocked.
void await_nudged_page();

}  // namespace farfence::client
