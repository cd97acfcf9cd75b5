# A job of low priority stalled a reserved service for seconds

**Found by** a model that tested [the test of every changed page](../held-pages.md#testing-always). 0.6.0 made that test only on some hosts.

**How it showed.** Two scans ran under `chrt --idle` or `nice -n 19`, on a core with four busy programs. A reserved service on other cores waited 1-5 s for an access, in QEMU. No data was wrong.

**Cause.** A job's evictor slept in `mbind` with a machine-wide lock, and got no core on which to release it. The service's evictor waited for that lock.

**Fix.** The host daemon [lends such a thread priority](../lent-priority.md). That page has the costs and the limits.

**What is left.** Beside niced scans the service still [waited up to 1.1 s](../lent-priority.md#results) in that guest, for a cause that we have not found.

**Tests.** `test_pages_leave_beside_jobs_that_get_no_core` in `tests/programs/behaviour/test_kernels.py`, where the writer waited for over 12 s without the fix. Beside it is `test_a_new_daemon_takes_back_the_priority_that_the_last_one_lent`.
