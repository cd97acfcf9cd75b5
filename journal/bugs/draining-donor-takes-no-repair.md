# A death during a drain is never repaired

**Found by** a model, in 0.6.0.

**How it shows.** Of three donors, one is draining and another dies. The draining one is up and nearly empty, but pages keep one copy, and writes to them wait. Status suggests cancelling the drain.

**Cause.** `place`, `Repair::keepers`, `Store::grant` and `Taker::room` all refuse a draining donor, even as a last resort. The room for a drain is judged only at its start.

**Fix.** A host or a rescuer that finds no other place for a second copy puts it on a draining donor, and says so in its request. The copy leaves again as soon as another donor can take it.

**Cost.** The drain then waits for another donor. One that has ended [takes nothing](drained-donors-take-the-only-copies.md), until it is cancelled.

**Tests.** `test_a_draining_donor_takes_the_copies_that_have_nowhere_else_to_go` in `tests/faults/repair/test_stuck_moves.py`, and `ADrainingDonorTakesOneOnlyIfNoOtherCan` in `src/donor/rescue_test.cpp`.
