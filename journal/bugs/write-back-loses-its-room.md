# A write-back lost its room, and with it the store

**Found** by a model that tested [memory taken at the grant](granted-memory-is-not-backed.md). Stores were deleted on a full tmpfs while a program asked for memory. Their donors exited, and pages were lost.

**Cause.** The move frees a piece of the old file, then writes it to the new one. A neighbour took the room in between. The failed write ended the process, which closed the nameless file.

**Fix.** A piece that does not fit goes to an anonymous file, which is mapped in its place. The donor serves from both, and writes the piece once there is room. If it is told to stop before then, it waits.
Pieces are 256 KiB instead of 4 MiB, so one seldom makes room for a neighbour's grant.

Trying the write again on the spot was rejected on paper: a neighbour keeps what it took, and the donor would serve nothing meanwhile.

**Cost.** Up to 256 MiB of memory outside the tmpfs. Beyond 1,024 pieces the move does wait without serving. A `SIGKILL` loses the pieces that are still outside.

**Left.** Memory that was set aside but never written is not moved. It is taken again afterwards, if it is still free.

**Test.** `test_a_write_back_whose_room_is_taken_loses_nothing` in `tests/faults/stores/test_competing_for_memory.py`.
