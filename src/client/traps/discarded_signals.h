// Linux discards an ignored signal only if the thread that it is for does not block it. Otherwise it wakes
// another thread, whose call then ends early. So where this library keeps handlers out, it leaves such
// signals unblocked.
#pragma once

#include <ucontext.h>

#include <csignal>

#include "client/os/kernel.h"

namespace farfence::client {

// Once, before the program runs.
void find_ignored_signals();
void note_ignored_signal(int signal);

// It asks the kernel, as an inline call may have set a handler. Once it has met one, it leaves that signal
// out.
uint64_t discarded_signals();
// For a program that may forbid the asking.
void stop_admitting_discarded_signals();
bool may_ask_for_actions();

// For a stand-in whose handler may have been set after its signal was left unblocked. If so, the signal
// stays pending until the library has finished, and this returns true. Without `info`, the signal
// waits for this thread, even if it was for the process.
bool put_off_if_admitted(uintptr_t stand_in, int signal, siginfo_t* info, ucontext_t& context);

// From a signal's handler: really blocks it, and sends it again so that it stays pending.
void put_off(int signal, siginfo_t& info, ucontext_t& context);

inline uint64_t& mask_of(ucontext_t& context) { return context.uc_sigmask.__val[0]; }

inline constexpr uint64_t kUnblockable = signal_bit(SIGKILL) | signal_bit(SIGSTOP);

}  // namespace farfence::client
