# Locks are granted that the host or the cgroup cannot hold (open)

**Found by** a model, in 0.6.0.

**How it shows.** 47 runs each lock 15 MiB, and 701 MiB are resident beside a cache of 256.

In a cgroup of 256 MiB with 180 reserved, a second process of that run locks 80. The call is not refused, and the daemon kills the process.

**Cause,** read from the code and not confirmed. `Ledger::lock` counts only one run's locks. Its bound includes the owner's reservation, which no other process can use, so `Ledger::overdraw` fails later.

**Tests,** expected to fail:

- `test_a_helper_that_locks_more_than_the_reservation_leaves` in `tests/faults/cache/test_cgroup_kills.py`
- `test_the_small_locks_of_many_runs_stay_within_the_cache_and_its_headroom` in `tests/faults/cache/test_fair_shares.py`
