# `fork` hangs under the program's own seccomp supervisor

**Found by** a model, in 0.6.0.

**How it shows.** A filter sends `clone` to another thread, which logs the call in the heap before it allows it. The `fork` never returns, and status shows `LONG_WAIT`.

**Cause,** read from the code. `freeze` holds all writes to clean or absent pages from before the `clone` until the child is adopted. Nothing ends that hold.

**Fix.** In a process that has installed a filter with a listener, the daemon ends the hold once a write has waited for 0.1 s. It serves the write as in any frozen partition, so the child's table is still exact.

That fork cannot be [resumed](../resumed-forks.md). So its child is killed if the daemon dies just then, or if a first write under `--commit touch` waits a second for the fork. Such a process's forks also copy the page tables of cold ranges.

**Test.** `test_a_fork_ends_though_a_supervising_thread_writes_to_far_memory` in `tests/faults/calls/test_uncommon_habits.py`.
