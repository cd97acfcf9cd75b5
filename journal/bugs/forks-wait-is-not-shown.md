# Status did not show a fork that waited for repair

**Found by:** A model, testing the fixes for 0.5.0. No release had it.

**How it showed.** A `fork` waited 8 s for a repair, and status never showed `LONG_WAIT`.

**Cause.** The wait had moved [before the fork proper](fork-holds-up-allocations.md), into calls that are each answered at once.

**Fix.** The partition reports the time since the first of those calls, for as long as they go on.

**Test.** `test_other_threads_allocate_while_a_fork_waits_for_repair`, in `tests/faults/calls/test_slow_forks.py`, now also waits for that problem.
