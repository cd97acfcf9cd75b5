# How a program's memory becomes far: detours in libc, not a new allocator

## The problem

`farfence run` must see every call that makes, changes or frees private anonymous memory. The usual way is to preload
`mmap` and friends. But glibc calls itself directly, so its `malloc` never reaches such a hook, and neither do the `fork`
inside `daemon` or the `execve` inside `posix_spawn`, `system` and `popen`.

## Options

**Preload another allocator, and hook its `mmap`.** This was the plan. It replaces the allocator of every program, also of
one that links its own, and it still needs a wrapper for each libc function that forks or execs.

**Divert the system calls inside libc.** In glibc 2.36 every call that matters is `mov $number, %eax; syscall`. The `mov` is
five bytes, and so is a jump. One scan of libc's code finds them all, whoever the caller is, and the handler deals in the
kernel's own arguments and results. The same handler then serves `syscall()` and trapped inline calls.

Once detours worked, each allocator could run on top of them, which shows what the first plan would have cost in donors'
room. The program makes a million blocks of 240 bytes on each of two threads, then allocates and frees 300 MiB. MiB committed:

| Allocator | At start | Small blocks | With the large block | 12 s after freeing it |
|---|--:|--:|--:|--:|
| **glibc 2.36** | 0 | 500 | 804 | 500 |
| jemalloc 5.3 | 8 | 608 | 1,000 | 1,000 |
| jemalloc, `retain:false` | 8 | 516 | 840 | 516 |
| mimalloc 2.0.9 | 0 | 516 | 820 | 516 |

So jemalloc would have served, once configured. Detours won on fidelity: the program keeps the allocator that it was tested
with, and `fork` can fail or be repeated inside the call ([fork-in-the-client.md](fork-in-the-client.md)). The preloaded jemalloc was never built as a
product of its own.

## What it costs

- It depends on how libc was compiled. Attaching checks that each call was found, and fails otherwise. Only Debian 12's glibc
  has been tried. The exit of a thread already needed a second pattern, and a libc with a third would lose that detour
  unnoticed, until the robust-mutex test ran on it.
- It needs to write to code, which `MemoryDenyWriteExecute` forbids.
- Library users get the detours too. Without them `madvise(MADV_DONTNEED)` on a far region would bring stale pages back.

## Surprises

- **A thread's heap grew a page at a time.** `M_TOP_PAD` applies only to the main heap; the others call `mprotect` for each
  page. The daemon installs fresh pages ahead only where the program may write, so each page cost a fault: 244 MiB took
  2,232 ms and 61,420 faults, against 202 ms on the main heap. Rounding libc's own `mprotect` up to 1 MiB made it
  201 ms and 1,134 faults. (One run each, on a busy machine; 282 ms without far memory.)
- **An exiting thread cannot fault.** The kernel skips robust mutexes and the joiner's word if their page is absent or
  write-protected, and the waiters hang. The thread now does both before it exits.
- **Preloaded libraries are initialised last**, so another library's constructor could take its heap from local memory. The
  library is linked with `-z initfirst`.
- One `std::mutex` pulled in the C++ exception runtime, whose constructor calls `malloc`, and 93 KiB of code with it.

## Calls that bypass libc

| Option | Why not, or why |
|---|---|
| userfaultfd's remove, unmap and remap events | They make every drop ten times dearer |
| A seccomp filter that kills | Built first. Safe, but it says only "Bad system call", and Go's runtime makes `madvise` inline |
| A filter that notifies a supervisor | A process can have one listener, and the filter outlives `exec` while the evictor does not |
| **A filter that traps, and a `SIGSYS` handler that serves the call** | Chosen. The library has to own `SIGSYS`, and forwards the program's own |

A filter cannot be changed after `exec`, so all arenas lie in one fixed 1 TiB window, each at a random place in it. The
library's own calls bear a mark in argument bits that the kernel ignores. This guards against accidents, not attacks: a
program that forges the mark harms only itself. `getppid` took 206 ns without the filter and 207-246 ns with it.

[unseen-calls.md](unseen-calls.md) has the routes that this first filter missed.
