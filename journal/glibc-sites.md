# Finding every place where glibc makes a call that we divert

## The problem

The first search knew three byte patterns, taken from Debian 12's glibc 2.36, and was content with one site for each call.
Listing every `syscall` with `objdump` showed what it missed:

| Build | Missed | Effect |
|---|---|---|
| Debian 12, 2.36 | Four signal-mask calls, among them two in `aio_read` whose number is kept in `%r15d` | After `aio_read` the program saw `SIGSYS` as blocked |
| Red Hat, 2.39, from conda-forge | Those of `pthread_create` and `posix_spawn`, the lock of a priority-inheriting mutex, one `mmap` | A thread made with a full mask died at an inline `madvise` |
| Debian 13, 2.41 | Much the same, and `msync`, which now goes through the cancellation stub | No program started |

More patterns would fail in the same way at the next compiler.

## What we do

We decode the functions that have a `syscall`, taking their starts from the table for unwinding, and follow constants into `%eax`.
Where the number is in doubt the call is diverted, since the handler sees the real one. The jump replaces the last whole
instructions before the `syscall`. If there is no room, another jump lands among them, or an opcode is unknown, the program is refused.
This finds 57, 60 and 61 sites in the three builds.

The cancellation stub is left alone. glibc acts on a cancellation only if the signal finds the thread inside that stub, so a
thread that was in our thunk would go on to block for ever. `msync` is the only call of ours that uses it, and is replaced by name.

## A decoder of our own

Every program of a run pays for the search when it starts, which took about 2 ms in all before. Times are of the search for calls
alone, on a busy machine.

| Search | 2.36 | 2.41 |
|---|--:|--:|
| Decode every function with the bytes of `syscall`, and again for each question about jumps | Over 1.1 ms | 2.2 ms |
| **Decode once, and only functions whose bytes hold a wanted number** | 0.4-0.5 ms | 0.9-1.0 ms |

About 0.1 ms of each is the scan for bytes, which the old search made too. Debian has Zydis only as a shared library of 640 KB, which would be loaded into
every program and export its names there, and Capstone's archive has 8 MB. Neither was timed. We need only lengths, jumps and `mov`, which
take two tables and 130 lines. A unit test compares them with Zydis on every instruction of libc, in each of the three builds.

## The break

`sbrk(0)` and an inline `brk(0)` must agree, or UCX aborts. The filter cannot trap `brk(0)`: the loader makes that call in every new
program before there is a handler, and a filter outlives `exec`. So after each move we give the kernel the new break with
`PR_SET_MM_MAP`, which needs no privilege, and it answers `brk(0)` itself. An inline `brk` to an address in far memory is trapped.
An MPICH hello-world aborted before, and now runs.
