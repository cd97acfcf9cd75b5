# A program that pinned pages got its cgroup's neighbours killed

**Found by:** A model, testing [the fix that caused it](pinned-pages-pass-for-reused.md).

**How it showed.** A cgroup of 192 MiB held a busy service with a reservation. Another run there pinned 60 MiB, one at a time. The service stayed at 130 MiB, and the kernel killed it at about 48.

**Cause.** Pinned pages no longer counted as reused. The cache had a claim of their own for them, but the division of a cgroup had none. The pinner overdrew, which only the cache bounds.

**Fix.** In a cgroup, pinned pages claim room as reused ones do, also those of a batch scan. The service now goes down to 66 MiB, and the cgroup peaks at 168.

**Tests.** `test_a_neighbour_in_its_cgroup_makes_room_for_its_pins`, in `tests/faults/cache/test_room_for_pins.py`, and `AServiceMakesRoomForWhatAScanPins`.
Two versions of the first passed without the fix. One pinned without a pause. The other waited 30 s for room, which came in the end, probably because pins are forgotten after ten.
