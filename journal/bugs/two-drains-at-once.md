# Two drains were accepted where there was room for one

**Found** by a model, testing 0.4.0. Both drains were accepted, and neither could end.

**Cause.** There were two. The check left out the copies that were still on a draining donor. And two commands that surveyed the fleet together each counted on the other's donor.

**Fix.** The check counts every donor's copies. Once a drain has begun, the command asks the donors for their states again, and cancels it if the rest no longer suffice.
Each begins before it looks, so at least one sees the other. Both may then be cancelled, and either can be repeated.

**Cost.** One more round of questions to the donors.

**Tests.** `test_a_second_drain_counts_the_copies_that_the_first_has_yet_to_move` and `test_two_drains_that_begin_together_are_not_both_accepted` in `tests/faults/repair/test_room_for_repair.py`.
