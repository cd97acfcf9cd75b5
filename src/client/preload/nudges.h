// The process's side of channel::Nudges. A nudge's frame goes on the signal stack, so a thread is nudged only
// while that is ours: the program's may be small, shared with other threads, or given up.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "client/attachment.h"

namespace farfence::client {

// Offers the calling thread, if its run is to spin. It may be called again, as in a child of fork.
void offer_thread_for_nudges(const Attachment& attachment);
// As the thread ends.
void withdraw_thread_from_nudges(const Attachment& attachment);
// Before the thread installs a seccomp filter, once its fatal calls have been noted.
void end_nudges_if_fatal(const Attachment& attachment);
// sigaltstack. It shows the program no stack in place of ours, which a runtime might otherwise free.
long exchange_signal_stack(const Attachment& attachment, const stack_t* wanted, stack_t* previous);

bool is_nudge(const siginfo_t& info);
// What a nudged thread does, in the handler of SIGSYS and with every signal blocked.
void await_nudged_page(const ucontext_t& interrupted);
// Whether that would return at once.
bool nudged_page_has_come();

// Something for a nudged thread to do before it spins, on a stack of ours. The registers are nearly always
// those of the instruction that faulted. It should return soon after the page has come.
using WorkWhileWaiting = void (*)(const ucontext_t& interrupted);
inline constinit std::atomic<WorkWhileWaiting> work_while_waiting = nullptr;

}  // namespace farfence::client
