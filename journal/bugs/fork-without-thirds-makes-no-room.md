# A fork that lacks third copies makes no room for itself (open)

**Found by** a model.

**How it shows.** Two runs of three copies fill five uneven donors, of which two are then lost. One run forks within its reserved room. Its extents lack third copies, and the other run's would have to give way. Every `fork` gets `ENOMEM`, though an allocation of that size succeeds.

**Cause,** read from the code. `CloneRoom::plan_with` leaves out extents that lack a copy, so its plan has no moves, and it never asks for room.

**Tried.** With those extents in the plan, the `fork` was still refused, but after over a minute. A guess: a move starts only once its extent is settled, which these never are. We undid it.

**Test.** `test_they_give_way_to_a_fork_that_has_no_third_copies_itself` in `tests/faults/repair/test_reserved_room.py`, which is expected to fail.
