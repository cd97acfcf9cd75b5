# A run of three copies cannot fork after a death

**Found by** a model, in 0.6.0.

**How it shows.** One of three donors dies. Within its reserved room, the run's `mmap` is granted with two copies, but its `fork` fails after 4 s. So a server cannot save just when its pages are most at risk.

**Cause.** `Snapshot::step` waits for all the copies that each extent should have, [with no exception](../reserved-room.md#what-is-left) for reserved room.

**Fix.** A `fork` that its reserved room covers goes on with two copies as soon as repair has nowhere to put a third, or its third clones are refused. Each clone is checked against its own original.

**Cost.** The child has two copies until there is room, as its parent does, and status says so.

**Test.** `test_a_run_of_three_copies_forks_within_its_room_after_a_death` in `tests/faults/repair/test_room_of_runs.py`.
