# Memory that was written with zeros loses its room

**Found by** a model, in 0.6.0.

**How it shows.** A program clears 96 MiB, to be sure of having them. After it forks a helper, only 16 are committed. On full donors its next pass over the buffer gets `SIGBUS`.

**Cause,** read from the code. Pages of zeros are never sent, so their extent is not marked as written. `Snapshot::ask_for_clones` closes such extents, and `WriteRoom::give_back_unused` has the same test.

**Fix.** A `fork` clones every extent that has room. Room that was granted ahead of writes goes back only if none of its pages has been writable, which the page table now notes. So a child also takes room for cleared memory.

**Test.** `test_memory_that_was_cleared_keeps_its_room_through_a_fork` in `tests/faults/sharing/test_room_after_forks.py`.
