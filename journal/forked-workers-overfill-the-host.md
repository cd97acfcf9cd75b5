# Forked workers made a run hold many times its limit

**Found by:** A model, testing 0.4.0.

**How it showed.** A run limited to 128 MiB, on a cache of 256, filled 100 MiB and forked 12 workers that wrote to it. The kernel counted 860-885 MiB.

**Cause.** A child inherits dirty pages unprotected, so the daemon sees none of its copies, and nothing bounded the number of such children.

**Fix.** A `fork` waits while running relatives hold more inherited pages than the run has frames and overdraft for. The same run peaked at 172 MiB.

**Cost.** A run that has no frames for its children forks only as fast as each child writes its inheritance back, calls `exec` or exits. Other threads' memory calls wait with the `fork`.

**Still open.** One child can exceed the limit and overdraft by the parent's resident pages, until it has written them back. Children that are stopped are not waited for, since they may be waiting for the parent, so several can do so together once they continue. Two fixes were weighed and not built:

- Protecting the inherited pages would show each copy. But a new daemon tells clean pages by that protection, so it would drop dirty ones.
- Having the parent write its pages back before any `fork` would cost a service seconds for a child that only calls `exec`.

**Test.** `test_forked_workers_hold_at_most_one_heap_beyond_their_limit`, in `tests/faults/test_fence.py`. The expected failure beside it is `test_a_forked_worker_stays_within_the_limit_and_overdraft`.
