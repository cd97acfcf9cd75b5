# An allocation just as a drain begins can take the room for repair (open)

**Found by:** A model, when the test of [grants during a drain](fork-in-a-drain-spends-repair-room.md) failed once.

**Cause,** by reading. A host hears of a drain from its next heartbeat, or when the draining donor puts off a grant. An allocation that places no copy on that donor before then is judged by the old ceiling.

**Still open.** No fix was built. `drain` could wait until every host has heard, and then check the room again.

**Test,** expected to fail now and then: `test_what_is_granted_during_a_drain_leaves_that_room_too[allocate]`, in `tests/faults/test_repair_room.py`.
