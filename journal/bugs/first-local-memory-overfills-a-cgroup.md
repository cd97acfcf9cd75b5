# Processes' first local memory overfills a cgroup (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** In a cgroup of 192 MiB, 40 workers each rewrite a heap of 6, and the kernel kills the run. With `--attach at-once` it is paged.

In a cgroup of 64 MiB, a reservation of 53 is granted, and its service is killed as it fills it.

**Cause,** in 0.6.0. Nothing bounds the sum of a run's early memory. `check_fits_cgroups` and `drop_reservations_beyond` leave local memory and the outbox out.

**Fix.** A reservation must fit beside its cgroup's local memory. One that does not is refused. If local memory grows later, the run is paged as if it had none, and status shows `RESERVATION_SHORT`.

**Cost.** Some reservations that 0.6.0 granted are refused. Two bugs followed: [a kill](dropped-reservation-overfills-a-cgroup.md), and [a reservation that was dropped too soon](restart-drops-a-reservation.md).

**Second fix.** Small heaps are bounded for the run. `farfence run` gives its tie one place for each 18 MiB of the cgroup's limit, and a process that would pass 3 MiB takes a place or becomes paged. So beyond that count, a Python wrapper has a paged process's limits.

**Still open.** Forked workers that rewrite an inherited small heap can still overfill a cgroup. Early mappings lie outside the arena, so they cannot become far in place, and attaching the child frees nothing.

**Tests.** `test_many_small_heaps_do_not_overfill_a_cgroup` and `test_a_reservation_that_does_not_fit_beside_the_first_local_memory`. The expected failure is `test_many_workers_that_each_rewrite_a_small_heap`, in `tests/faults/cache/test_cgroup_kills.py`.

Another model found that twenty workers of 12 MiB are still killed in a cgroup of 128. A worker gives its place for a small heap back when it becomes paged, but its 9 MiB stay local. `test_many_workers_that_each_outgrow_a_small_heap` shows that, and is expected to fail.
