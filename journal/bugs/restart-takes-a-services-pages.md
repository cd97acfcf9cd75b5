# A restart of the host daemon costs services unreserved pages

**Found by** a model, in 0.6.0.

**How it shows.** A service of 190 MiB in a cgroup of 256 loses 8 to 33 MiB at each restart, with most of the cache free. Beside three jobs that write at random, three restarts took a service from 201 MiB to about 155. Reservations are kept.

**Cause,** in 0.6.0. `Processes::restore` divides a cgroup before its process has joined, so all that it holds counts as local memory. Quotas are not recorded, and until the service has been measured again, `Planner::assign` splits the cache with no regard to class.

**Fix.** A service starts with a quota for the pages that it has. Until every process has been taken over, a cgroup sets no quotas, and only its [account](../cgroup-account.md) bounds growth.

**Cost.** None.

**Tests.** `test_a_service_that_fits_its_cgroup_keeps_its_pages_through_a_restart` and `test_a_service_keeps_its_pages_from_jobs_through_a_restart`, in `tests/faults/cache/test_pages_through_restarts_and_calls.py`.
