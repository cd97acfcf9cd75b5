# Our signals use only our own stacks

Nudges and trapped calls are both `SIGSYS`, and its handler has `SA_ONSTACK`, since a fault or an inline call can come on a goroutine's
few hundred bytes. In 0.4.0 any signal stack of 32 KiB was trusted with nudges, and any at all with traps. But a program that handles no
signal may be careless with its stack and still be right. Four bugs came of that.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| A thread is nudged only while its signal stack is ours | Checking the program's for size, overlap and `munmap` | Nothing shows that memory has been reused |
| `sigaltstack` shows no stack in place of ours, unless the thread is on it | Unmapping ours only if it is still installed | A program that replaces it may or may not free it. One guess leaks two mappings a thread, and the other frees a stranger's |
| Disabling the program's stack brings ours back | Leaving none | Go finds ours by an inline call and relies on it. C code that saves and restores the stack would take it away |
| A trap on a signal stack with under 512 KiB left moves to a spare one | Serving in place with less stack | An inline `mremap` used 7,904 of 8,192 bytes |
| Spare stacks are kept, and the first is mapped at the start | One mapping for each trap | It could take the hole that the call is about to fill, and a child of `vfork` would leave one behind at each `exec` |
| On a signal stack, handlers wait for the call | Letting them run on the spare one | A collector takes its handler's stack for the thread's. `exec` and futex waits must let them in, so there the spare becomes the signal stack |

We did not keep our stack installed and only pretend to install the program's. Coroutine libraries make their stacks by running a handler there.

## Cost

A thread that sets a signal stack no longer spins, so its p99 is as with `--wait sleep`. That includes Rust's threads: its library sets one when it sees
none, and used to find ours. We did not measure that again.

A trapped `madvise` with nothing to do, on a 32 KiB signal stack, takes 4.6-5.1 µs where it took 2.6-3.1. Without a signal stack it is unchanged.
Those are three runs of 200,000 calls, on a machine with a load of 45. Each process of a run maps 1 MiB more, and touches a page of it.

## What is left

The kernel itself still [writes a trap's frame](bugs/trap-writes-to-signal-stack.md) on the program's stack. An inline `sigaltstack` is not seen, so the
first nudge after it lands on the new stack, and only then does the thread withdraw.
