# The successor slept for good if the dying daemon's memory was freed first

**Found** by a model. After `SIGKILL` and `process_mrelease` on busy cores, the supervisor logged a takeover that never came.

**Cause.** The kernel finds the robust mutex through a list in the daemon's own memory, which was gone. Nothing checked that the successor took the turn. A first thread that never reaches its exit had the same effect.

**Fix.** The supervisor reads the holder from the mutex. If that has been reaped, or was killed a second ago, it marks the owner as dead and wakes the waiters, as the kernel would have. The lock on the state still keeps two daemons apart.

**Cost.** It relies on where glibc keeps the futex in a mutex, which is part of its ABI.

**Test.** `test_the_successor_wakes_though_the_kernel_does_not_wake_it` in `tests/faults/hosts/test_supervision.py`.
