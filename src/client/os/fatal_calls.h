// Calls that this library makes on the program's threads, and does without if a seccomp filter of the
// program's own would kill for them.
#pragma once

#include <initializer_list>

#include "client/os/kernel.h"

namespace farfence::client {

inline constexpr auto kDispensableCalls =
    std::to_array<int>({SYS_statx, SYS_poll, SYS_rt_sigpending, SYS_write, SYS_fcntl, SYS_rt_sigreturn,
                        SYS_sigaltstack, SYS_get_robust_list, SYS_set_robust_list, SYS_arch_prctl,
                        SYS_move_pages, SYS_process_vm_readv, SYS_madvise});

// By number. A filter on any thread counts for all.
inline constinit std::array<std::atomic<bool>, std::ranges::max(kDispensableCalls) + 1> fatal_calls{};

// A filter that looks at the arguments of mmap may well kill for memory that is executable.
inline constinit std::atomic<bool> may_map_code = true;

inline bool is_any_fatal(std::initializer_list<int> numbers) {
  return std::ranges::any_of(numbers, [](int number) { return fatal_calls[number].load(); });
}

}  // namespace farfence::client
