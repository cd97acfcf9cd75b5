# `fork` hangs under the program's own seccomp supervisor (open)

**Found by** a model, in 0.6.0.

**How it shows.** A filter sends `clone` to another thread, which logs the call in the heap before it allows it. The `fork` never returns, and status shows `LONG_WAIT`.

**Cause,** read from the code and not confirmed. `freeze` holds all writes to clean or absent pages from before the `clone` until the child is adopted. Nothing ends that hold.

**Test,** expected to fail: `test_a_fork_ends_though_a_supervising_thread_writes_to_far_memory` in `tests/faults/calls/test_uncommon_habits.py`.
