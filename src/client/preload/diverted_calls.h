#pragma once

#include <sys/syscall.h>

#include <array>

namespace farfence::client {

// Those of libc's that go to the preloaded library.
inline constexpr std::array kDivertedCalls{SYS_mmap,       SYS_munmap,        SYS_mremap,
                                           SYS_mprotect,   SYS_pkey_mprotect, SYS_madvise,
                                           SYS_mlock,      SYS_mlock2,        SYS_munlock,
                                           SYS_munlockall, SYS_mincore,       SYS_clone,
                                           SYS_exit,       SYS_rt_sigaction,  SYS_rt_sigprocmask,
                                           SYS_execve,     SYS_execveat,      SYS_set_robust_list,
                                           SYS_unshare,    SYS_close_range,   SYS_brk,
                                           SYS_capset,     SYS_clone3,        SYS_mlockall,
                                           SYS_chroot,     SYS_pivot_root,    SYS_pkey_alloc,
                                           SYS_prctl,      SYS_sigaltstack,   SYS_shmat};

}  // namespace farfence::client
