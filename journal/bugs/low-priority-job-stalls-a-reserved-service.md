# A job of low priority stalls a reserved service for seconds (open on Linux 6.18)

**Found by** a model that tested [the test of every changed page](../held-pages.md#testing-always). 0.6.0 made that test only on some hosts.

**How it showed.** Two scans ran under `chrt --idle` or `nice -n 19`, on a core with four busy programs. A reserved service on other cores waited 1-5 s for an access, in QEMU. No data was wrong.

**Cause.** A job's evictor slept in `mbind` with a machine-wide lock, and got no core on which to release it. The service's evictor waited for that lock.

**Mended in part.** The host daemon [lends such a thread priority](../lent-priority.md). That page has the costs and the limits.

**What is left.** On Linux 6.18 the service still [waited up to 1.1 s](../lent-priority.md#results) beside niced scans. The test, which starves its jobs harder, showed a wait of over 12 s there in 1 run of 4.

We suspect a second cause, and have not confirmed it. Debian's 6.18 preempts kernel code, and its 6.12 does not. A starved thread of any program can then be preempted while it reads under RCU, and `mbind`'s grace period waits for it.
Neither kernel has `CONFIG_RCU_BOOST`, and no loan reaches such a thread. Booting 6.18 with `preempt=voluntary` would test this.

**Tests.** `test_pages_leave_beside_jobs_that_get_no_core` in `tests/programs/behaviour/test_kernels.py`, where the writer waited for over 12 s without the fix, on Linux 6.18. It is expected to fail there, and must pass on 6.12. Beside it is `test_a_new_daemon_takes_back_the_priority_that_the_last_one_lent`.
