# A real-time thread that never sleeps stalls every writer (open)

**Found by** a model that tested [the test of every changed page](../held-pages.md#testing-always). 0.6.0 made that test only on some hosts.

**How it shows.** An unpaged `SCHED_FIFO` thread spins on a core of its own, and now and then touches a new page. A service on other cores that rewrites its memory then waits about 970 ms for an access, on Linux 6.12 in QEMU. With 0.6.0 it waited 60-250 ms there.

**Cause,** confirmed by the evictor's kernel stack. `mbind` waits for a kernel thread on each core that has new pages, and that runs only when the kernel throttles the real-time one. Where throttling is off, the wait may never end. That was not tried.

**Not fixed.** We kept the test, since without it a read could be lost.

**Test,** expected to fail: `test_pages_leave_beside_a_real_time_thread_that_never_sleeps` in `tests/programs/behaviour/test_kernels.py`.
