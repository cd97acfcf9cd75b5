# Within a cgroup, a job takes half of a service's room

**Found by** a model, in 0.6.0.

**How it shows.** A service uses 100 MiB in a cgroup of 160. A job that reads 300 MiB at random, and so gains little, takes it down to about 50.

**Cause,** in 0.6.0. The controller's quotas [play no part within a cgroup](scans-evict-a-service-in-their-cgroup.md).

**Fix.** As in the cache, a job has only what it has [proven to gain from](../benefit.md) at a service's cost. The controller judges that against an even share of the cgroup.

**Cost.** Such a job misses more.

**Tests.** `test_a_service_keeps_its_pages_from_a_job_that_would_gain_little`, in `tests/faults/cache/test_reservations_in_cgroups.py`, and `DivideRoom.AJobHasOnlyWhatItHasProvenAtAServicesCost`.
