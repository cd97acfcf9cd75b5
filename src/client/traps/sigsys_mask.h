// A trap kills a thread that has blocked SIGSYS, and a nudge would stay pending for it to find. So where the
// program blocks that signal through libc, or by a handler's mask, it only seems blocked.
#pragma once

#include <csignal>

#include "client/os/libc_detours.h"

namespace farfence::client {

inline constexpr uint64_t kSigsysBit = signal_bit(SIGSYS);

// These two are for the calling thread. The second turns a real block into a seeming one.
bool sigsys_seems_blocked();
void unblock_traps();

std::optional<long> handle_sigprocmask(const SystemCall& call);

// Runs a handler of the program's, whose mask is in place. Its return undoes a seeming block like a real one.
void run_programs_handler(uintptr_t handler, int signal, siginfo_t* info, void* context,
                          bool may_block_sigsys);

// rt_sigaction for any other signal. The kernel gets a stand-in, which goes by run_programs_handler.
std::optional<long> handle_other_sigaction(const SystemCall& call);
bool is_stand_in(uintptr_t handler);

}  // namespace farfence::client
