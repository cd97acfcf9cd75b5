# A second `fork` waits for the first child's write-backs (open)

**Found by:** a model, testing [the bound on a run's debts](debts.md), which caused it.

**How it shows.** A service of 700 MiB with one idle child forks again. The fork, and another thread's `mmap`, waited 17 s at 1 Gbit/s and 2.4 s at 25.

**Cause,** as read. A fork waits while running relatives owe more than the overdraft, and it holds the process's mutex.

**No fix has been built.** The bound stays, since without it a run's forks could overfill the host.

**Test,** expected to fail: `test_a_service_that_has_an_idle_child_forks_again_at_once`, in `tests/faults/test_fence.py`.
