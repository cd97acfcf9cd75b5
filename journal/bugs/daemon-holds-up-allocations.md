# `daemon` and `forkpty` hold up other threads' allocations (partly open)

**Found by:** A model.

**How it shows.** While the fork in either function waits for repair, other threads wait in `malloc`.

**Cause.** libc calls its own `fork` there, and so misses [the wait that comes before the locks](fork-holds-up-allocations.md).

**Fix.** The preloaded library now replaces `forkpty` too.

It replaces `daemon` only under libc's version of that name, since libraries may use it for a variable or a function of their own.

**Still open** for a `daemon` that is found by `dlsym`, which names no version and so gets libc's. Its success ends the other threads anyway.
A handler of `pthread_atfork` cannot fail the fork, so the fork would wait twice and pass its bound.

**Test.** `test_other_threads_allocate_while_a_fork_waits_for_repair`, in `tests/faults/calls/test_slow_forks.py`. Its `daemon` case is an expected failure.
