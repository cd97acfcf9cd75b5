# Sleeping workers take a neighbour's fair share (open)

**Found by** a model, in 0.6.0.

**How it shows.** In a cache of 32 MiB, a job with `--limit 4M` forks 90 workers that sleep. A service below its fair share falls from 15 MiB to 9.

**Cause,** read from the code and not confirmed. `Planner::claim_beyond_reservation` makes the sum of the processes' working minimums the floor of a run's claim, ahead of its limit and of others' shares.

**Test,** expected to fail: `test_a_jobs_sleeping_workers_leave_a_service_its_share` in `tests/faults/cache/test_fair_shares.py`.
