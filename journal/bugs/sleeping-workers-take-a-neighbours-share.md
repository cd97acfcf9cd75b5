# Sleeping workers take a neighbour's fair share (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** In a cache of 32 MiB, a job with `--limit 4M` forks 90 workers that sleep. A service below its fair share falls from 15 MiB to 9.

**Cause,** in 0.6.0. `Planner::claim_beyond_reservation` makes the sum of the processes' working minimums the floor of a run's claim, ahead of its limit and of others' shares.

**Fix.** The working minimums that do not fit a run's limit or fair share take no frames of the cache. They lie beside it, like the processes' local memory, and count in their cgroups. Refusing the `fork` would have bounded them too, but would break programs that work.

**Still open.** Nothing bounds their sum. Each such process can take 256 KiB of the host's memory beyond the cache and its run's limit.

**Tried.** With a minimum of 128 KiB, the expected failure's 51 processes had quotas of 6.4 MiB, within its bound. But 151 had 18.9, so that only moves the count at which it shows, and leaves less room for any one system call.
Nor would it save much. Those 151 took 103 MiB of their cgroup against 122, mostly for what each process needs beside its far pages.

**Tests.** `test_a_jobs_sleeping_workers_leave_a_service_its_share`, in `tests/faults/cache/test_fair_shares.py`. The expected failure there is `test_a_jobs_many_workers_stay_within_its_limit_and_headroom`.
