# A parent's write kills its children though moves would make room

**Found by** a model, in 0.6.0.

**How it shows.** Three full donors of 8 GiB get a fourth. The fleet now has gigabytes to spare, but a parent that rewrites 32 MiB has its child killed.

**Cause,** read from the code. A parent [waits 5 s for moves](../commit-on-touch.md) before it takes its children's room, and a host moves only eight copies a second.

**Fix.** A child gets [room of its own](../room-for-children.md), and is never killed for its parent's sake.

**Test.** `test_a_parents_write_spares_its_child_in_a_large_and_uneven_fleet` in `tests/faults/sharing/test_room_after_forks.py`.
