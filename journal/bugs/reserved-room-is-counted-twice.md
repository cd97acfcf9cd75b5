# What a run has committed counts twice against its reserved room

**Found by** a model, in 0.6.0.

**How it shows.** On full donors, a run that needs 188 of its 212 MiB gets `ENOMEM` in one process whenever another is forking.

A run that has 288 MiB is refused `set --reserve-room 320M`, with 108 MiB left in the fleet.

**Cause.** `Snapshot::clone` adds the child's room to `RunRoom::used`, while the fork's `RoomClaim` still has it in `claimed`. And `Reservations::judge` judges the whole new figure, where only its unused part would be set aside.

**Fix.** A claim shrinks as its extents are committed, in a fork and in an allocation. `Reservations::judge` works out what the host would keep free with the new figure, by the function that says what it keeps now, and judges the difference.

**Tests.**

- `test_a_run_has_its_room_while_one_of_its_processes_forks` in `tests/faults/repair/test_room_of_runs.py`
- `test_a_run_can_reserve_room_that_it_has_mostly_committed` in `tests/faults/repair/test_room_of_runs.py`
