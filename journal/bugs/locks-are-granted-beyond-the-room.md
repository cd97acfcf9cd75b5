# Locks are granted that the host or the cgroup cannot hold

**Found by** a model, in 0.6.0.

**How it shows.** 47 runs each lock 15 MiB, and 701 MiB are resident beside a cache of 256.

In a cgroup of 256 MiB with 180 reserved, a second process of that run locks 80. The call is not refused, and the daemon kills the process.

**Cause,** in 0.6.0. `Ledger::lock` counts only one run's locks. Its bound includes the owner's reservation, which no other process can use, so `Ledger::overdraw` fails later.

**Fix.** Beyond their reservations and stated headroom, all runs together may lock half of the unreserved cache and its headroom. The bound on a helper's locks leaves the owner's reservation out. Any process may still lock 64 KiB.
A model found that the first version refused an owner within its reservation, once a helper had locked a page. Now only a lock that adds to the sum is judged by it.

**Cost.** A lock can be refused because of other runs' locks. A run that must be sure needs `--headroom` or a reservation.

**Tests.** `test_a_helper_that_locks_more_than_the_reservation_leaves`, in `tests/faults/cache/test_cgroup_kills.py`, and `test_the_small_locks_of_many_runs_stay_within_the_cache_and_its_headroom`, in `tests/faults/cache/test_fair_shares.py`.
