# Memory that was granted during a drain took the room for repair

**Found by:** A model, testing the fixes for 0.5.0. The form with `fork` came from [letting a draining donor grant clones](fork-waits-for-a-drain.md). The form with an allocation is older.

**How it showed.** A service forked while one of four donors drained. After the drain, another donor died: 48 MiB stayed single, and the service's writes waited.

**Cause.** A draining donor's copies counted under nobody's ceiling, though they were about to land on the others.

**Fix.** While a donor has copies to hand over, a grant must also fit the sum of the hosts' own counts, as after the loss of a store. Adding the draining donor's load to the ceiling would have missed the clones of the very fork that is being judged.

A second `drain` of the same donor now only watches. It used to count the copies on the move twice, and fail while the drain went on.

**Cost.** During a drain of a nearly full fleet, memory that another host has just freed can be refused for a few seconds.

That alone left the script that had shown it failing, since it forked before the host had heard of the drain. So a draining donor now puts off a host's grants until the host says that it has heard, and an allocation starts again when it does. At first the host waited for its next heartbeat, and a second model found that every drain then stalled allocations for 2 s. It now sends one at once.

**Test.** `test_what_is_granted_during_a_drain_leaves_that_room_too`, in `tests/faults/repair/test_room_for_repair.py`. The stall of 2 s has no test: two that were written passed without the fix.
