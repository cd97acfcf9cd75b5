# Under a program's own seccomp filter, an ignored signal interrupted another thread (partly open)

**Found by** a model, as a remainder of its fix of [ignored signals](ignored-signal-cuts-writes-short.md).

**How it showed.** A program installed a filter, even one that allows everything. An ignored signal came while one thread was in a memory call. Another thread's `epoll_wait` failed with `EINTR`.
So it did once any ignored signal had been given a handler inline.

**Cause.** The filter might kill for `rt_sigaction`, so the library stopped asking which signals are ignored, and blocked them all. Linux then wakes another thread instead of discarding the signal.

**Fix.** The library reads the filter as it is installed, and goes on asking if that call is allowed whatever its arguments. The manual has always required as much. An inline handler now keeps only its own signal blocked.

**Tests.** `OwnFilter.LeavesIgnoredSignalsHarmless`, `DiscardedSignal.InterruptsNobodyBesideAnInlineHandler` and `ProgramsFilter.*`.

## What remains is Linux's

POSIX lets only a caught signal interrupt a call. Linux's `sig_ignored` looks at one thread's mask, so any code that blocks signals for a moment has this effect, and glibc does so in `pthread_create` and `posix_spawn`.
With no farfence at all, a first thread that only starts and joins threads turned 300 ignored `SIGCHLD` into 103, 116 and 119 `EINTR`s in another thread, and an idle one into none.
So a threaded program must already expect this, and it is told truly: no byte is lost or wrong. `test_awkward_traps.py` holds Linux to that.

The library must keep handlers out of its calls, and blocking is the only way that needs no knowledge. It avoids it wherever it can do so safely. In the other cases each way out trades a truthful `EINTR` for a hang or a wrong answer:

| Case | What leaving the signal unblocked would risk |
|---|---|
| The filter may forbid `rt_sigaction` | Asking kills the program. Not asking misses a handler that is set inline, which then runs inside a call |
| The signal's action was changed inline | Only a trap would tell of that, and a trap kills a thread that has blocked `SIGSYS`, as runtimes have while they reset their handlers. A filter is also for good |
| A real-time signal | If it gets a handler during the call, it must be sent again, and would then come after later ones |
| The library alone | It has no stand-ins, so a handler that another thread set meanwhile would run inside the call |

We tried leaving ignored real-time signals unblocked. A thread gave one a handler and queued it four times while another made memory calls. They came out of order in 82 of 300 rounds, against none before, so it was undone.
A second attempt sent the signal again to the thread's own queue, which Linux empties first. Nothing was interrupted, and signals for the process kept their order in all 300 rounds. But those from `pthread_sigqueue` share that queue, and lost it in 140, against none before.
Linux cannot put a signal back at the head of a queue, so this was undone too.
`RealTimeSignal.InterruptsNobodyIfItIsIgnored` is expected to fail.
