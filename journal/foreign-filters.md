# Paging needs one call beyond systemd's usual list, and tries its calls at the start

## The problem

The manual printed a unit that no test on Debian 12 had run, and that no test anywhere had run with `mprotect`. It lacked `mincore`, so it killed a service at its first dirty read-only page.
With `SystemCallErrorNumber` it [lost a page](bugs/filtered-mincore-loses-a-page.md) instead. And it named `mseal`, which [Debian 12 cannot allow](bugs/manuals-unit-dies-on-debian-12.md).

Both calls are gone, so the unit is `@system-service seccomp`. `prctl` could install our filter too, but not on every thread, which the library alone needs.

## Without `mincore`

It told whether a move that ended in `EEXIST` had [happened uncounted](uncounted-moves.md).

| Option | Verdict |
|---|---|
| Require it, and add it to the unit | Simple, but it refuses units that followed the manual. It also takes a page in swap for an absent one |
| Look at the destination's bytes | A page of zeros cannot be told from what a debugger's read leaves there |
| Make touches of the staging area fail | It needs a second userfaultfd in every child of `fork` |
| **Move the page back** | Kept. If it had left, it returns. If it had not, the kernel says `EEXIST`. Either way it is at its own address, and is reported as having stayed |

A move into far memory needs no question: only we fill a page there, so one that is present has arrived. A clean page is never moved back, as that would lift its protection. It is dropped at both ends.

`mincore` also kept the evictor from waiting for a read-only page that had vanished. It now reads through `/proc/self/mem`, which fails there.

## Without `mseal`

A sealed page made the kernel refuse a fixed mapping that reached into far memory from below.

| Option | Verdict |
|---|---|
| Seal where no other filter is present | Two mechanisms, and a filter that kills cannot be asked beforehand |
| The filter refuses every such `mmap`, `mremap` and `shmat` | Kept for runs. Our first version trapped the `mmap`, and the thread sanitizer, which starts before the handler, died without a word. It now gets `EPERM`, and says so |
| The same with the library alone | The thread and memory sanitizers could no longer start as its children. Their mappings there are inaccessible, so those are let through |

In the attached process such a mapping makes every touch a `SIGSEGV`. Only the library could open those pages again, and it first checks that the page below the arena is still readable.
Children with GCC's address and thread sanitizers, and Clang's thread and memory sanitizers, were tried by hand.

A filter cannot read the size of a System V segment, so `SHM_REMAP` is refused in the 16 TiB below the window.

## Errors that were read as answers

We read every system call in the evictor, the memory calls and the library.

| Failed call | Was taken for | Now |
|---|---|---|
| `mincore` | The page stayed | Gone |
| `mbind`, for a page that could not be moved back | Nobody holds it | The evictor waits until it can go back |
| A read of `mountinfo`, `mountstats` or `filesystems`; `lseek` of a folder | No NFS; an empty folder | The test for held pages runs |
| `readlinkat` of a descriptor; `io_uring_register` | Not a ring | A ring, unless nothing can be submitted to it |
| `msync` | The source of `mremap` has no gap | The move is refused |
| `madvise` of our own local memory | The advice was taken | The mapping fails |
| `getuid`; `getresuid`, `getresgid`, `capget` | Not root; root, with no capability to drop | The thread is confined; it goes by `/proc`, and drops all that the program lacks |

## What is tried

`later_calls.h` makes each call that the evictor needs only under pressure, with arguments that change nothing. A filter that kills then does so before the program has begun.
Asking in a child would give a message, but each refusal would leave a core dump, and each attach would cost a process.

Calls that follow only from the program's own, such as `setresuid` and `munlock`, are not tried: [that killed programs that never make them](bugs/new-calls-hit-seccomp-filters.md).
Nor is `pidfd_getfd`, by which a process that the daemon is killing tells its user why. Under the manual's unit it dies of `SIGSYS` a moment early, and the reason is in the host's log.
