# A death during a drain is never repaired (open)

**Found by** a model, in 0.6.0.

**How it shows.** Of three donors, one is draining and another dies. The draining one is up and nearly empty, but pages keep one copy, and writes to them wait. Status suggests cancelling the drain.

**Cause,** read from the code and not confirmed. `place`, `Repair::keepers`, `Store::grant` and `Taker::room` all refuse a draining donor, even as a last resort. The room for a drain is judged only at its start.

**Test,** expected to fail: `test_a_draining_donor_takes_the_copies_that_have_nowhere_else_to_go` in `tests/faults/repair/test_stuck_moves.py`.
