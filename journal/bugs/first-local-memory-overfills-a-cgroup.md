# Processes' first local memory overfills a cgroup (open)

**Found by** a model, in 0.6.0.

**How it shows.** In a cgroup of 192 MiB, 40 workers each rewrite a heap of 6, and the kernel kills the run. With `--attach at-once` it is paged.

In a cgroup of 64 MiB, a reservation of 53 is granted, and its service is killed as it fills it.

**Cause,** read from the code and not confirmed. Nothing bounds the sum of a run's early memory. `check_fits_cgroups` and `drop_reservations_beyond` leave local memory and the outbox out.

**Tests,** expected to fail:

- `test_many_workers_that_each_rewrite_a_small_heap` in `tests/faults/cache/test_cgroup_kills.py`
- `test_a_reservation_that_does_not_fit_beside_the_first_local_memory` in `tests/faults/cache/test_cgroup_kills.py`
