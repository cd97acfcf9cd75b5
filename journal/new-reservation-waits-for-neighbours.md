# A new reservation waits for neighbours

**Found by:** A model, testing 0.4.0.

**How it showed.** A new reservation of 256 MiB took 622-670 ms beside a writing scan, and was refused beside a stopped one.

**Cause.** A dirty frame is reused only once two donors have its page, so it comes at the link's pace. Only code inside a process can remove its pages, so a stopped process gives none.

**Still open.** No fix was built. Granting the reservation first, as a [debt](debts.md), would let the cache exceed the host's memory by whole reservations, for as long as the neighbour stays stopped. Doing so only within the overdraft was weighed too, but that spends what stalled reads and pinned pages rely on, and helps only reservations under an eighth of the cache. A reservation in the host's configuration never waits.

**Test.** `test_a_stopped_neighbour_does_not_keep_a_new_reservation_from_its_frames`, in `tests/faults/test_kept_reservations.py`.
