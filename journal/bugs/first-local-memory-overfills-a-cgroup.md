# Processes' first local memory overfills a cgroup (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** In a cgroup of 192 MiB, 40 workers each rewrite a heap of 6, and the kernel kills the run. With `--attach at-once` it is paged.

In a cgroup of 64 MiB, a reservation of 53 is granted, and its service is killed as it fills it.

**Cause,** in 0.6.0. Nothing bounds the sum of a run's early memory. `check_fits_cgroups` and `drop_reservations_beyond` leave local memory and the outbox out.

**Fix.** A reservation must fit beside its cgroup's local memory. One that does not is refused. If local memory grows later, the run is paged as if it had none, and status shows `RESERVATION_SHORT`.

**Cost.** Some reservations that 0.6.0 granted are refused. One is also dropped once local memory brings it within a sixteenth of the limit, even if it is full and 0.6.0 would have got by.

**Still open.** On an overloaded machine, that service was still killed in 2 of 20 runs. This was not traced. Its local memory may come between two looks, when a reservation leaves only a quarter of the margin.

Many small workers can still overfill a cgroup, and no fix was built. Early memory never becomes far, so attaching a worker later frees nothing. Either that memory must move at attaching, or runs in cgroups must attach at once.

**Tests,** expected to fail: `test_a_reservation_that_does_not_fit_beside_the_first_local_memory` and `test_many_workers_that_each_rewrite_a_small_heap`, in `tests/faults/cache/test_cgroup_kills.py`.
