# A fork holds up other threads' allocations (open)

**Found** earlier, and shown again by a model that tested 0.4.0. One thread forks while its process's pages are being repaired. Another thread's `mmap` waits as long as the `fork` does: 10 s in the test, where the repair is cut off.

**Cause,** inferred. `fork` holds the client's one mutex and mailbox while the daemon waits for every extent to have two copies.

**Not fixed.** No fix was tried. The wait could come before the mutex is taken.

**Test.** `test_other_threads_allocate_while_a_fork_waits_for_repair` in `tests/faults/test_slow_forks.py` is expected to fail. With no fault, it passes.
