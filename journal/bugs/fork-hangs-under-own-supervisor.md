# `fork` hangs under the program's own seccomp supervisor (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** A filter sends `clone` to another thread, which logs the call in the heap before it allows it. The `fork` never returns, and status shows `LONG_WAIT`.

**Cause,** read from the code. `freeze` holds all writes to clean or absent pages from before the `clone` until the child is adopted. Nothing ends that hold.

**Fix.** In a process that has installed a filter with a listener, a write passes the hold after 20 ms, while the daemon has the snapshot and has read no report of the fork. The kernel maps nothing between a fork and its report. So that write precedes the fork, which can still be [resumed](../resumed-forks.md). Such a process's forks copy the page tables of cold ranges too.

The first fix ended the hold instead. Another model showed that a slow supervisor then had its child killed, since the snapshot was called off and could not be renewed.

**Second fix.** Under `--commit touch` such a write may now take room. The snapshot then lacks that extent, so it is dropped when the kernel reports the fork, and the child takes a later one.

The supervisor also sees the child's first calls, which come after the fork. A write to a new page then hung too. If the daemon has the child already, the parent now ends its hold after a second.

**Cost.** If the daemon dies between that second and the adoption, the child is killed.

**Left.** The fork still hangs if the write comes after the snapshot was lost or dropped, since a new daemon cannot know whether the kernel has forked, and a later snapshot must not have the write.
So it does after the process's threads have brought in 8 MiB meanwhile.

**Tests,** in `tests/faults/calls/test_uncommon_habits.py`:

- `test_a_fork_ends_though_a_supervising_thread_writes_to_far_memory`
- `test_a_child_lives_though_its_fork_waits_long_for_a_supervisor`
- `test_a_fork_ends_though_its_supervisor_writes_after_a_restart`, which is expected to fail
