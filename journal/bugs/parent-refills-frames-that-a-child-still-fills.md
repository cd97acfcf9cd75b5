# A parent that allocated after `fork` was killed by its cgroup

**Found by** a model, in 0.7.0.

**How it showed.** In a cgroup of 256 MiB, a service with `--reserve 160M` filled 180 MiB, forked a child that only slept, and filled another 180. The kernel killed it in 10 runs of 10, though all its memory was far. Once it killed a reserved neighbour instead.
If the service freed its first table before that, the child was killed. 0.6.1 has only the second form.

**Cause.** The cgroup was asked only when a process got more frames, or wrote to a shared page. But a page that a child shares frees no memory when the parent discards it, drops it or leaves it to the child. Its frame was free at once, and was filled at the processor's pace.
A child that discarded its inheritance could fill its place in the same way. And the pages that a parent had left to a child passed for local memory.

**Fix.** Such a frame is [spent](../spent-frames.md), and any frame in its place is drawn from the cgroup.

**Cost.** In a cgroup that cannot hold the parent's pages twice, its new memory comes only as fast as the child's pages leave, even within a reservation. If the child is stopped, the parent is paged in what is left.

**Tests.** `tests/faults/cache/test_forks_in_cgroups.py`, of whose 12 cases 0.7.0 failed 9 in one run, and `tests/cache_sim/cgroup_test.cpp`, which holds the account against the true memory after every step. If no frame is ever spent, 8 of its 18 cases fail.

Those fault tests ran under cgroups of version 1. Under version 2, in an emulated machine on a very busy host, a parent that freed and built again finished with no kill, once. One that only grew had not finished after 60 s, with no kill, and a second try ran out of time with no report.
We take that for the emulator's pace, since the same sizes take 1.1 s on the real machine, but have not shown it.
