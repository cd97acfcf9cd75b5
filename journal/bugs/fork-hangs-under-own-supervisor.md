# `fork` hangs under the program's own seccomp supervisor (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** A filter sends `clone` to another thread, which logs the call in the heap before it allows it. The `fork` never returns, and status shows `LONG_WAIT`.

**Cause,** read from the code. `freeze` holds all writes to clean or absent pages from before the `clone` until the child is adopted. Nothing ends that hold.

**Fix.** In a process that has installed a filter with a listener, a write passes the hold after 20 ms, while the daemon has the snapshot and has read no report of the fork. The kernel maps nothing between a fork and its report. So that write precedes the fork, which can still be [resumed](../resumed-forks.md). Such a process's forks copy the page tables of cold ranges too.

The first fix ended the hold instead. Another model showed that a slow supervisor then had its child killed, since the snapshot was called off and could not be renewed.

**Left.** The fork still hangs if the supervisor's write needs room under `--commit touch`, which the child would lack. So it does if the write comes after the snapshot was lost, since a new daemon cannot know whether the kernel has forked, or after the process's threads have brought in 8 MiB meanwhile.

**Tests,** in `tests/faults/calls/test_uncommon_habits.py`:

- `test_a_fork_ends_though_a_supervising_thread_writes_to_far_memory`, which is expected to fail under `touch`
- `test_a_child_lives_though_its_fork_waits_long_for_a_supervisor`
