# Within a cgroup, a job takes half of a service's room (open)

**Found by** a model, in 0.6.0.

**How it shows.** A service uses 100 MiB in a cgroup of 160. A job that reads 300 MiB at random, and so gains little, takes it down to about 50.

**Cause,** read from the code and not confirmed. The controller's quotas [play no part within a cgroup](scans-evict-a-service-in-their-cgroup.md).

**Test,** expected to fail: `test_a_service_keeps_its_pages_from_a_job_that_would_gain_little` in `tests/faults/cache/test_reservations_in_cgroups.py`.
