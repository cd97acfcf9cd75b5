# A real-time thread that never sleeps stalls every writer (open)

**Found by** a model that tested [the test of every changed page](../held-pages.md#testing-always). 0.6.0 made that test only on some hosts.

**How it shows.** An unpaged `SCHED_FIFO` thread spins on a core of its own, and now and then touches a new page. A service on other cores that rewrites its memory then waits about 970 ms for an access, on Linux 6.12 in QEMU. With 0.6.0 it waited 60-250 ms there.

**Cause,** confirmed by the evictor's kernel stack. `mbind` waits for a kernel thread on each core that has new pages, and that runs only when the kernel throttles the real-time one. Where throttling is off, the wait may never end. That was not tried.

**Not fixed.** We kept the test, since without it a read could be lost.

| Option | Why not |
|---|---|
| A test that waits for no other core | We [tried two](../lent-priority.md#tests-that-need-no-such-lock). One can lose a read. The other is 16 times as slow, and takes pages in that core's list for held |
| Lend the evictor priority | It is asleep. The starved thread is the kernel's |
| Lend that kernel thread priority | It works: the evictor was waiting in 3 samples of 100, against 50 and 36. But that thread then goes ahead of the real-time one for every batch, with whatever other work it has, and that is the operator's choice |
| Keep every core's list switched off, by leaving a thread asleep inside `move_pages` | It was waiting in 16 samples of 100. It would also take those lists from every page fault on the machine |

Both were tried by hand in one guest with Linux 6.12, for 10 s each.

**Test,** expected to fail: `test_pages_leave_beside_a_real_time_thread_that_never_sleeps` in `tests/programs/behaviour/test_kernels.py`.
