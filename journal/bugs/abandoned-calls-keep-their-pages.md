# A `vmsplice` could not be cancelled, and an abandoned one kept its pages for good

**Found by** models that tested 0.7.0. Both came with [the diversion of that call](spliced-page-misses-a-write.md).

**How they showed.**

- Under glibc 2.41, `pthread_cancel` did not end a thread that waited for a pipe, so `pthread_join` hung.
- A program that gave up on a full pipe, by cancelling or by `siglongjmp`, was killed for pinned pages after about 270 such calls, at a limit of 8 MiB.

**Causes.** That glibc acts on a deferred cancellation only if it interrupts one function of its own, and the thread waited in the handler of a trap. And the pages were made to stay before the wait, and let go only if it returned.

**Fix.** The call is now made of attempts and waits. An attempt never waits for the pipe, and keeps handlers out while its pages stay. A wait keeps no page: it is a `vmsplice` of one inaccessible byte, which Linux fails only once the pipe is ready.
`poll` would not do, since it is never restarted. libc's function is replaced whole, and allows asynchronous cancellation only during a wait, so no bytes are sent by a call that is cancelled.

**The other calls that can wait.**

| Call | Finding |
|---|---|
| A futex that writes to its word | The same leak, of one page. The kernel needs that page at the end of the wait, so it is now let go while a handler runs, and brought back if that returns. A handler that was set without libc is not seen |
| `msync` | It is a point of cancellation, and was replaced already. Its wait takes no signal |
| `execve` | It keeps the pages of the robust mutexes that the thread holds, which ends with the call. A handler that jumps out of it would leave those few. That was left |
| Memory calls and `fork` | They keep handlers out, and are no points of cancellation |

**Cost.** By count, about ten more system calls for a `vmsplice` of far pages, two more if it waits, and one for such a futex call. If another thread closes the descriptor during a wait, the next attempt fails or goes to whatever has that number by then, as after a restart by a signal.

**Tests.** `WaitingSplice.*` and `WaitingLock.*`, which pass on glibc 2.28, 2.34, 2.36, 2.39 and 2.41. 0.7.0 fails five of the ten under 2.36, and all three cancellations under 2.41.
