# A new reservation waited for neighbours

**Found by:** A model, testing 0.4.0.

**How it showed.** A new reservation of 256 MiB took 622-670 ms beside a writing scan, and was refused beside a stopped one.

**Cause.** A dirty frame is reused only once two donors have its page, so it comes at the link's pace. Only code inside a process can remove its pages, so a stopped process gives none.

**Fix.** After 50 ms the reservation is granted, and what neighbours still hold beyond their targets becomes their [debt](debts.md), stalled ones first. No page is touched: the reservation fills other memory.
So this is done only if the machine's available memory, less an eighth (at most 1 GiB), covers every frame of the cache that is still empty, and each of the run's cgroups has room now for the reservations in it.
The overdraft was weighed as the bound instead. But it covers only an eighth of the cache, and stalled reads and pinned pages rely on it.

**Cost.** The host holds more than its cache, by up to the reservation, until the neighbour's pages have left. For a stopped neighbour that has no end. The memory is checked once, as the cache's own is.

**What remains.** Without memory to spare, a reservation still waits, and is refused beside a stopped neighbour: the pages have nowhere to go. So does one that a restart of the daemon left owed.
Such a debt is not recorded, so after a restart a neighbour that is still stopped may get unreserved frames before running ones do.

**Tests.** `test_a_stopped_neighbour_does_not_keep_a_new_reservation_from_its_frames` and the next, in `tests/faults/test_kept_reservations.py`. The tests of `set` in `test_run_terms.py` cover a cgroup with nothing to spare.
