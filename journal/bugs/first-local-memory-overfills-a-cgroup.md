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

**Third fix.** Another model found that twenty workers of 12 MiB were still killed in a cgroup of 128. A worker gave its place back when it became paged, though its 9 MiB stayed local. It now keeps the place, and the run peaks at 106 MiB.
So in a cgroup, a run's later processes become paged at 3 MiB for as long as the earlier ones live. The test is `test_many_workers_that_each_outgrow_a_small_heap`.

**Weighed for the rest,** by reading.

- To refuse a `fork` that finds no place would fail workers that only read the heap, which run natively.
- To make every process in a cgroup paged at 3 MiB would give wrappers in Python a paged process's limits, and each worker could still copy those 3.
- A child that finds no place could copy its early pages to far memory, since it has no pins or locks. That needs early mappings to lie in the arena from the start, as the break does. It is the likely fix, and was not built.
