# A donor that had moved counted twice

**Found** by a model, testing the room for repair. After one of two donors moved to a new address, a restarted host granted 124 MiB instead of 252.

**Cause.** Directories kept the old address with its size, so the host kept room for a second machine in that failure domain.

**Fix.** When a store answers at a new address, a directory lists its other addresses with no capacity, and hosts take that over.

**Left.** The old address is listed as down until it is forgotten, as in 0.4.0.

**Test.** `test_a_donor_that_has_moved_counts_once` in `tests/faults/repair/test_room_for_repair.py`.
