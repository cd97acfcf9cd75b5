// The seccomp filter that catches the system calls on far memory that bypass the C library. The daemon would
// not learn of such a call, and stale pages could come back. In a run, trapped_calls.h serves them.
//
// A filter cannot be removed, and binds every thread, and every program that the process becomes or starts.
// A trap kills a program that lacks the handler. Rules on far addresses never concern such a program, but
// those on fork, exec, rings and SIGSYS would. So these bind only guarded code, which is known by its
// address:
//
//   below 512 MiB       Executables that are not position-independent. Guarded by call site, or whole.
//   the legacy layout   Where Linux maps files under ADDR_COMPAT_LAYOUT. Guarded only once a process asks.
//   all the rest        Always guarded.
//
// code_layout.h sees to it that a paged program's code is all guarded, and a static program's is not.
// Code that is not guarded can get no ring, and cannot change the action of SIGSYS. Either would let far
// pages be discarded unseen.
//
// The filter outlives upgrades too, so it is a format. Every later library must serve its traps, and keep the
// window, the mark, the tag, the probes and these addresses. A new rule goes in a further filter, with a new
// probe, unless far memory is safe without it and an earlier library may just make the call that it traps.
#pragma once

#include <span>

#include "client/os/failure.h"

namespace farfence::client {

// In si_errno, to tell this filter's SIGSYS from that of a filter of the program's own.
inline constexpr int kTrapTag = 0xfa12;

inline constexpr uintptr_t kLowCodeEnd = uintptr_t{512} << 20;
inline constexpr uintptr_t kLegacyLayoutAddress = uintptr_t{0x20} << 40;
inline constexpr uintptr_t kLegacyLayoutBytes = uintptr_t{0x20} << 40;
inline constexpr size_t kMostSitesInFilter = 200;

// The calls that name no far address, and so are caught only in guarded code.
inline constexpr auto kProcessCalls = std::to_array<uint32_t>(
    {SYS_fork, SYS_execve, SYS_execveat, SYS_io_uring_setup, SYS_pidfd_getfd, SYS_clone, SYS_ptrace,
     SYS_unshare, SYS_close_range, SYS_mlockall, SYS_prctl, SYS_rt_sigaction, SYS_vmsplice});

// For a process of a run. Does nothing if it has that filter.
MaybeFailure filter_run();
// Each of these adds a filter to that one. A site is the address just after a `syscall` instruction.
MaybeFailure guard_sites(std::span<const uint32_t> sites);
// These do nothing if it has theirs.
MaybeFailure guard_all_low_code();
MaybeFailure guard_legacy_layout();
// Code that is not guarded gets EPERM for an effective id that would not be its real one. Only for this
// thread, which is about to exec.
MaybeFailure keep_static_programs_ids_equal();

// For a program that attaches by itself. It traps nothing: the calls that a run would serve fail.
MaybeFailure filter_library();

// These ask the filters themselves, since the environment can come without them, and they without it.
bool has_run_filter();
bool has_library_filter();
bool is_site_guarded(uint32_t site);
bool is_legacy_layout_guarded();
uint32_t count_own_filters();

}  // namespace farfence::client
