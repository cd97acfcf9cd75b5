# `daemon` and `forkpty` held up other threads' allocations

**Found by** a model.

**How it showed.** While the fork in either function waited for repair, other threads waited in `malloc`.

**Cause.** libc calls its own `fork` there, and so missed [the wait that comes before the locks](fork-holds-up-allocations.md).

**Fix.** At first both names were replaced, which missed a `daemon` that was found by `dlsym`. Now libc's `fork` is [diverted at its entry](programs-names-are-taken.md), whoever calls it.

**Test.** `test_other_threads_allocate_while_a_fork_waits_for_repair`, in `tests/faults/calls/test_slow_forks.py`.
