# The fine detail of running programs

[programs.md](../docs/programs.md) and [library.md](../docs/library.md) say what most programs need to know. This is the rest. An *inline* call is one that bypasses libc, and
the *evictor* is the thread that farfence adds to a process.

## How calls are treated

The program keeps its own allocator, whether glibc's or another. What changes is the memory that the allocator is given.

| Memory | Is |
|---|---|
| The program break, and private anonymous mappings | Far |
| Stacks made by the kernel or libc, static data, files, shared mappings | Local |
| Mappings that are both writable and executable from the start; `MAP_STACK`, `MAP_GROWSDOWN`, `MAP_HUGETLB`, `MAP_32BIT` | Local |
| `MAP_FIXED` or `MAP_FIXED_NOREPLACE` at an address that is not in far memory | Local. A JVM is told that a low address is taken, so that its heap is far |
| Up to 16 MiB at a hint within 2 GiB of the executable or libc, as for compiled code | Local, at that address |
| A `PROT_NONE` reservation of over 240 GiB, as InnoDB and .NET make | Its first 192 GiB are far, and the rest is local. One fits at a time, and only while the other mappings are within 8 GiB |

A process has 256 GiB of far addresses. One that keeps 256 MiB of private mappings local is told so on stderr, once.

| Call on far memory | Behaviour |
|---|---|
| `mmap`, `brk`, `mprotect` | Commit when pages become accessible, `MAP_NORESERVE` or not, and fail with `ENOMEM` if that is refused. `PROT_NONE` is free. Other address hints outside far memory, and `MAP_POPULATE`, are ignored |
| `mprotect` that takes writing away | Leaves dirty pages in the cache if they lie in runs of 32 on average, or in up to eight ranges of 1 MiB in a program that keeps giving it back. It writes others back first |
| A heap that keeps growing | Is committed and filled ahead by a quarter of its growth, from 1 to 16 MiB. Those pages stay inaccessible until it reaches them |
| `mremap` | Grows in place if it can. Otherwise it moves, and leaves room for later growth. Pinned pages cannot move: `EBUSY` |
| `MADV_DONTNEED`, `MADV_FREE` | Give zeros at once, except that `MADV_FREE` keeps pages that a program frees and uses again while it does not page, and [those that may be held](bugs/madv-free-loses-reads-into-a-registered-buffer.md). Small discards by glibc, or by a shared jemalloc, mimalloc or tcmalloc, are zeroed in place and keep their frames: an eighth of the process's and 16 MiB at most |
| `malloc_trim` | Leaves 1 MiB at the top of the heap |
| Same-page merging, as with systemd's `MemoryKSM=yes` | Never applies to far memory. `PR_SET_MEMORY_MERGE` fails with `EINVAL` once the program has started, but an inherited setting still holds for local memory |
| `MADV_DONTFORK`, `MADV_WIPEONFORK`, `MADV_POPULATE_*` | As in Linux. Advice about speed is accepted and ignored |
| `mlock`, `MAP_LOCKED` | Keep the pages resident, up to 4 MiB or half the present quota, whichever is more; then `ENOMEM` or `EAGAIN`. To lock more, reserve more |
| I/O that pins pages | Keeps them resident, charged to the partition. A process whose pinned or writable-and-executable far pages outgrow its quota and overdraft is killed, and the host's log says why |
| Robust mutexes | As in Linux. A locked one keeps its page resident: four for each thread, and 512 more. Later ones are paged. Each lock and unlock takes 25-90 ns longer |
| Priority-inheriting mutexes, `FUTEX_WAKE_OP` | As in Linux. A waiter keeps its page resident. An inline call is trapped, which takes 4 µs, and waits on the alternate signal stack |
| A thread's stack or tid word | The page with the tid word stays resident while the thread lives |
| The same calls through `syscall()` or an inline instruction | Honoured, `execve` and `sigaction` included. `SIGSYS` kills the process only if it was blocked by an inline call or for the length of a signal handler |
| io_uring | Works, except that every ring answers `IORING_OP_MADVISE` with `EACCES`, for local memory too |
| `fork` | Gives a private snapshot without copying it. Fails with `ENOMEM` unless the donors can back all of it. The parent [keeps its reservation](../docs/quotas.md#who-owns-a-reservation), and the run's limit covers both |
| `exec` | The new program joins the run, even if the environment was cleared |

## Reads that hold pages

Direct reads from some network file systems, kernel TLS and the reads of FUSE and ublk servers write to pages without pinning them. Each batch of dirty pages is [tested](held-pages.md#testing-always) before it leaves, and held pages stay.

## Calls that fail

| Call | What happens |
|---|---|
| A fixed mapping that reaches into far memory from outside it | `ENOMEM` or `EPERM` |
| `MAP_GROWSDOWN` at a fixed address in far memory | It does not grow: `SIGSEGV` |
| A ring from outside the run | If it is inherited, the run is refused with a message. `pidfd_getfd` fails with `EACCES`. Linux sends no ring over a socket |
| A program's own `IORING_REGISTER_RESTRICTIONS` | `EBUSY` |
| vhost-scsi | `EOPNOTSUPP` |
| Registering absent pages for AF_XDP | `EFAULT` |
| `clone` with `CLONE_VFORK`, `CLONE_PARENT` or `CLONE_SETTLS` but not `CLONE_VM` | `EINVAL` |
| An inline `clone` with `CLONE_VM` but none of `CLONE_THREAD`, `CLONE_VFORK` and `CLONE_UNTRACED` | `EINVAL`, as for a thread with a far tid word or without `CLONE_FILES`. Use libc's `clone` |
| A handler for `SIGSYS` in a child that shares memory | `EINVAL` |
| An inline `sigaction` for `SIGSYS` while the signal is blocked by an inline call | `SIGSYS` kills the process. Go's own call is served |
| Strict seccomp; syscall user dispatch; calls that need a process to have one thread, such as `unshare(CLONE_NEWUSER)` | `EINVAL` |
| `PR_SET_TSC` with `PR_TSC_SIGSEGV` | `SIGSEGV` at a later memory call |
| `exec` after `unshare(CLONE_NEWPID)` without a fork, or with no free descriptor; `fork` and `exec` with `RLIMIT_NOFILE` under 6 | They fail, with a message |
| Unmounting `/proc` or `/sys` without `MNT_DETACH` | `EBUSY` |

## The manual's other limits, exactly

| Call | What happens |
|---|---|
| ZGC in OpenJDK 17; Valgrind; the thread and memory sanitizers | The program does not start. There is a message, except that Clang's thread sanitizer gets `SIGSEGV` |
| `process_vm_readv` on a stopped process | Once its free frames are used up, the reader waits until it is continued |
| `process_vm_readv` on a process that dies while the daemon is away | The reader waits until it is killed |
| A child that shares memory and outlives its parent | It waits at its first absent page. After a second, or once a daemon is back, it is killed, and the host's log says why. One that has made threads is killed only if a daemon saw its parent end |
| A robust list of the program's own, with entries in far memory | If the process dies while such a page is absent or clean, that mutex and the older ones stay locked |
| A thread that ends by an inline call or a seccomp filter | The pages of its tid word and robust mutexes stay resident, and the mutexes beyond those kept resident stay locked |
| Stopping or tracing a process while a thread's one system call needs more frames than are free | The evictor stops first, so that thread does not until the process is continued. `gdb -p` waits. |
| A seccomp filter with `SECCOMP_FILTER_FLAG_TSYNC` | It fails in a process that started as root. Otherwise it binds farfence's threads too, and the process dies if it forbids their calls |

## What is added to a process

- **One thread**, `farfence-evict`, which removes pages when the daemon says so. It takes no signals, and its descriptors are
  in a table of its own. It does not follow `setuid`; if it starts with user id 0, it confines itself to about twenty-five system calls.
  Most of their arguments are not filtered, so this narrows what it can do as root, and is no sandbox. It keeps a few files of `/proc` and `/sys` open, and
  looks once a second whether the program's threads have all ended. If so it ends the process, with status 159 if a filter killed the last.
- **A seccomp filter**, which stays with every program that the process starts. It refuses the calls above, `clone3`, and
  [those that have no far form](../docs/compatibility.md#memory), such as kernel TLS for receiving.
  Without `CAP_SYS_ADMIN` it needs `no_new_privs`, so `sudo` and other set-uid children gain nothing.
- **An io_uring ring** that is never enabled, and has a mapping but no descriptor. It keeps the userfaultfd open for as long as the memory exists.
  Some kernels count its two pages towards an ordinary user's `RLIMIT_MEMLOCK`. Where it is refused, or another seccomp filter might kill for it, an AIO request does that job from the first eviction on.

`farfence run` adds more, whether the heap is far or local:

- **Detours in libc.** Instructions in the process's copy of libc are changed, so that libc's own memory calls,
  forks, execs, thread exits, signal calls and robust mutexes are served. A program does not start on a build of glibc where they are not all found.
- **A handler for `SIGSYS`.** In a run the filter traps the calls that bypass libc, and this serves them. The signal stays unblocked, but the program sees
  its own action and mask, and gets any other `SIGSYS` as they say.
- In a Go program, one function of the runtime is diverted.
- `LD_PRELOAD` and `FARFENCE_RUN` in the environment.

## Tests

`python3 -m pytest tests/programs` runs these, as does `make test`.

| File in `tests/programs` | Checks |
|---|---|
| `behaviour/test_cases.py` | Each case in `behaviour/*_test.cpp`, natively and then with a limit of 8 MiB. Most run four times: with their pages dirty, clean, evicted, and in transit on a slow link. The heap cases also run beside jemalloc, mimalloc and tcmalloc, and the cases that bypass libc also with `--heap local` |
| `behaviour/model_test.cpp` | Seeded random `mmap`, `munmap`, `mremap`, `mprotect`, `madvise` and `fork` from six threads, against a model |
| `behaviour/test_whole_program.py` | A heap eight times the cache, resident size, the return of frames and extents, a killed donor or host daemon, refusals, an ordinary user |
| `behaviour/test_unserved.py` | Children and dying threads that have far memory but no partition, also with the daemon away |
| `behaviour/test_held_pages.py` | A FUSE server that mounts, or is handed its device from this namespace or another |
| `behaviour/test_late_exec.py`, `test_shared_log.py` | A daemon that dies or starts at the worst moment |
| `behaviour/test_go.py` | Go as an executable, as a library, and as a library program's child |
| `behaviour/test_foreign_rings.py` | Each way to a ring that farfence did not set up |
| `behaviour/test_machines.py` | The host's trial of the kernel, against calls that a filter makes fail or do nothing; a missing or wrong device; no `userfaultfd` call |
| `real/test_jobs.py` | A small form of each job above with at most a quarter of its memory, undisturbed and with a donor killed midway |

To run one case by hand:

```
QUOTA_BYTES=8388608 farfence run --dir D --limit 8M -- \
    build/tests/programs/behaviour --gtest_filter=Mremap.GrowsByMoving/evicted
```
