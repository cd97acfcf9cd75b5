# Forked workers made a run hold many times its limit

**Found by:** A model, testing 0.4.0.

**How it showed.** A run limited to 128 MiB, on a cache of 256, filled 100 MiB and forked 12 workers that wrote to it. The kernel counted 860-885 MiB.

**Cause.** A child inherits dirty pages unprotected, so the daemon sees none of its copies, and nothing bounded the number of such children.

**Fix.** A `fork` waits while running relatives hold more inherited pages than the run has frames and overdraft for. The same run peaked at 172 MiB.

**Cost.** A run that has no frames for its children forks only as fast as each child writes its inheritance back, calls `exec` or exits. Other threads' memory calls wait with the `fork`.

**A second fix.** That still let one child exceed the limit and overdraft by a whole heap. Its copies are now [bounded](../guarded-pages.md), and a fork waits only for real memory.

**What was left** (`parent-rewrites-outgrow-the-overdraft`). A parent that rewrote its heap left the old pages with its child, until that had written them back.

**Tried.** A parent's copies were rationed by its `--limit`, as they are in a full cgroup. A reserved service that rewrote 44 MiB then held 44, against 86 to 89. But the rewrite took 60 s, until the child ended, against under 0.2 s.
Even at the link's pace, writes to reserved memory would wait for seconds. So it was taken out. Without a reservation the same test stayed within its bound in 9 of 9 runs, with no change.

**A third fix.** The ledger [counts what a parent has replaced](../spent-frames.md). Its writes wait only while the children's pages that have no frame would pass the limit and headroom, and never for a page that they have let go of, or for a child that is stopped.

**Its cost.** A parent whose limit and headroom cannot hold its pages twice has them write-protected at each `fork`, which [costs](../headroom.md#what-rationing-costs) a fault for each first write while the child has them.
Once it has changed more than the headroom, it waits for the link, even within its reservation. The test's rewrite of 44 MiB took 4.2 to 8.0 s in six runs over a simulated link of 200 Mbit/s, on a busy machine. With `--headroom 48M` it took 0.07 s.

**Tests.** `test_forked_workers_hold_at_most_one_heap_beyond_their_limit`, `test_a_forked_worker_stays_within_the_limit_and_overdraft` and `test_so_does_a_parent_that_rewrites_its_heap`, in `tests/faults/cache/test_fence.py`.
