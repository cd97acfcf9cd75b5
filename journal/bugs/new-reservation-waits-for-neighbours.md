# A stopped neighbour got a new reservation refused

**Found by:** A model, testing 0.4.0.

**How it showed.** A new reservation of 256 MiB was refused after 2 s beside a stopped scan.

**Cause.** Only code inside a process can remove its pages, so a stopped process gives no frame.

**Fix.** Once a reservation has had no frame for half a second, what stalled processes hold beyond their targets becomes their [debt](../debts.md). No page is touched: the reservation fills other memory.
So this is done only if the machine's available memory, less an eighth (at most 1 GiB), covers every frame of the cache that would then be empty, and each cgroup of the run has room now for the reservations in it.
The overdraft was weighed as the bound instead. But it covers only an eighth of the cache, and stalled reads and pinned pages rely on it.

A first version asked only about the run's largest process. That was at times a child that had just ended, which is in no cgroup, so a full cgroup passed. All are asked about now.

**Cost.** The host holds more than its cache, by about the reservation, for as long as the neighbour stays stopped. The memory is checked once, as the cache's own is.

**What remains.** [Running neighbours are still waited for](new-reservation-comes-at-the-links-pace.md). Without memory to spare a reservation is still refused, since the pages have nowhere to go.
The debt is not recorded, so after a restart a neighbour that is still stopped may get unreserved frames before running ones do.

**Tests.** `test_a_stopped_neighbour_does_not_keep_a_new_reservation_from_its_frames`, in `tests/faults/cache/test_kept_reservations.py`. The tests of `set` in `cache/test_run_terms.py` cover a cgroup with nothing to spare.
