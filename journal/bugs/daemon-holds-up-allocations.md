# `daemon` and `forkpty` hold up other threads' allocations (partly open)

**Found by:** A model.

**How it shows.** While the fork in either function waits for repair, other threads wait in `malloc`.

**Cause.** libc calls its own `fork` there, and so misses [the wait that comes before the locks](fork-holds-up-allocations.md).

**Fix.** The preloaded library now replaces `forkpty` too.

**Still open** for `daemon`, whose success ends those threads anyway. Libraries may use that name for a variable or a function of their own, which a replacement would break.
A handler of `pthread_atfork` cannot fail the fork, so the fork would wait twice and pass its bound.

**Test.** `test_other_threads_allocate_while_a_fork_waits_for_repair`, in `tests/faults/calls/test_slow_forks.py`. Its `daemon` case is an expected failure.
