# An allocation just as a drain began could take the room for repair

**Found by:** A model, when the test of [grants during a drain](fork-in-a-drain-spends-repair-room.md) failed now and then: in 3 of 44 runs on crowded cores.

**Causes.** The first guess was that the host had not heard of the drain. That can happen, but hardly in this test, where a quarter of the new copies go to the draining donor.

1. By reading: a host kept room for a drain only while the donor was up and its load was not zero. On hearing of the drain, the allocation gave up the copies that it had asked for there.
   Each was subtracted from a load that had never included it, so the donor could look empty.
2. A host that was out of touch with that donor granted memory by the old ceiling, after `drain` had checked the room.

**Fix.** The host goes by the donor's own last word on whether it has copies to move. And `drain` waits until every host has heard, counts their memory again, and cancels itself if the room has gone.

**Cost.** `drain` takes 10 s longer to return if a host cannot reach that donor.

**Left.** A host that does not answer the command, or hears nothing of the donor for those 10 s, [is not held back](silent-host-takes-a-drains-room.md) until it does hear. Status then shows `NO_REPAIR_ROOM`.

**Tests.** `test_what_is_granted_during_a_drain_leaves_that_room_too[allocate]` and `test_a_drain_and_an_allocation_whose_host_has_not_heard_of_it_are_not_both_accepted`, in `tests/faults/repair/test_room_for_repair.py`.
