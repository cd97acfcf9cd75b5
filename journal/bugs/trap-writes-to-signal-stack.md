# A trap's frame goes on the program's signal stack (open)

**Found by** a model, while it fixed [the other uses of that stack](../own-signal-stacks.md). A thread makes an inline memory call on far memory, while its
signal stack is shared with another thread or has been reused. The kernel writes about 3 KiB there, before any code of ours runs.

| Idea | Why not |
|---|---|
| No `SA_ONSTACK` | The frame would overflow a goroutine's or coroutine's stack, which is the commoner case. The flag is the whole process's |
| Keep our stack installed, and move the program's handlers to theirs | A second signal would overwrite the first one's frame on ours |
| The same with `SS_AUTODISARM`, so that a second signal stays on their stack | Every handler disarms it, and one that jumps away leaves it so. A second stack overflow would then kill a program that recovers from them |
| Install their stack only once they have an `SA_ONSTACK` handler | It would pass the test and help nobody: a program sets a signal stack for such a handler, usually one for crashes |
| Copy the frame away at once | The bytes are overwritten by then |
| Keep ours installed, and have each stand-in copy its frame to their stack and install that | It would work until a handler jumps away, and not for a stack or handler that is set inline, as Go's are. It costs each thread 1 MiB of addresses, and every handler of every program would depend on our rewriting the kernel's frame, in order to excuse a few that are wrong already |
| Refuse a stack that is shared | Nothing shows reuse, and it would stop programs that make no inline call |
| Divert inline calls as libc's are, so that they raise no signal | It means rewriting any program's code, where two bytes leave no room for a jump, and it misses code that is made later |
| Notify a supervisor in place of the trap | The call must be served in the calling thread, and only a signal gets code to run there |

Only the first was built. It kept the reused stack whole, but all three of the tests' Go programs that start children then failed. Calls through libc or `syscall` raise no signal, and are safe.

## A second attempt

Another model doubted the last row: threads share their mappings, so another thread could serve most trapped calls. In a probe on Linux 7.3 one did, by `SECCOMP_RET_USER_NOTIF`, and no byte of the caller's signal stack changed. But it breaks more than it mends.

| In the probe | So |
|---|---|
| A second filter with a listener got `EBUSY` | No program of a run could supervise its own calls, and no run could start under a runtime that does |
| With the listener closed, the call failed with `ENOSYS` | The filter binds the whole run, so only the daemon could hold the listener. An inline `munmap` would fail while it restarts, unless every process kept a copy through `exec` |
| A handled signal made the call fail with `EINTR` | No caller of `munmap` expects that. A flag can prevent it only once the supervisor has read the call |

`fork`, `exec` and futex waits must run in the calling thread, so they would still trap.

## Why the fault is the program's

POSIX gives the implementation the whole range of a signal stack for as long as it is enabled, whether or not the program handles anything. glibc uses that right too: since 2.34 the signal by which `setuid`
reaches other threads has `SA_ONSTACK`, for the same reason as ours. With no farfence and no handler, one thread's `setuid` changed 2,781 bytes of another's signal stack. A program that keeps data there, or shares
the stack, is therefore already exposed on Linux. farfence writes nothing outside that range, and nothing once the stack is disabled.

**Tests.** `test_awkward_traps.py`, and `SmallSignalStack.IsNotOverrunByInlineCalls`. They hold that a disabled stack stays whole, and so do the pages on both sides of an enabled one. The case that keeps data on an enabled stack is expected to fail.
