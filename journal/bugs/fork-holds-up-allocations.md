# A fork held up other threads' allocations

**Found** earlier, and shown again by a model that tested 0.4.0. One thread forks while its process's pages are being repaired. Another thread's `mmap` waited as long as the `fork` did: 10 s in the test, where the repair is cut off.

**Cause.** `fork` held the client's one mutex and mailbox while the daemon waited for every extent to have two copies. libc and the program's allocator held every lock of `malloc` too.

**Fix.** The wait comes first, with nothing held. The process asks `fork_look` every 2 ms, which hastens the repair and answers at once. The preloaded library replaces `fork` for this, since the system call comes after `malloc`'s locks are taken. `RepairWait` has the one rule for how long to wait, for this call and for `fork_begin`.

**Rejected.** Not to wait at all, and give the child clones of only the copies that are up. If the missing donor is merely restarting, and the other then dies, the parent keeps every page and the child loses all of its own.

**Second fix.** A quiet host misses a dead donor only after 2 s, so the look passed, and the fork's own clones found the death, with the locks held. The preloaded `fork` now asks `fork_try`, which gives up after 50 ms of waiting for repair.
libc sees a failed fork and releases its locks, and the whole is repeated, up to eight times. The program's `pthread_atfork` handlers then run again, in pairs. To ask every donor afresh in the look would only have narrowed the window.

The client's mutex went to whoever came first, so a look could wait behind any number of slow calls. A thread that has waited 50 ms now goes first.

**Cost.** One more call to the daemon for each `fork`. Other threads still wait until the donor is found silent, while copies move off a donor that has no room for their clones, and under a lock that the program itself holds, such as Python's.

**Test.** `test_other_threads_allocate_while_a_fork_waits_for_repair` in `tests/faults/calls/test_slow_forks.py`, which calls both `mmap` and `malloc`.
