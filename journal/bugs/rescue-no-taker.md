# Donors made no second copy beside an unfinished one

**Found** by a model, testing 0.4.0. One of three donors died under a writing program, and the host's daemon stopped before it had filled the new copies. The survivors never copied anything, and a second loss destroyed pages.

**Cause.** A donor that held any copy of an extent could take no rescue of it, and donors never wrote to a host's own copies. With three donors nobody else was left.

**Fix.** Donors fill the empty places of a host's own copies, which needs no room. For pages that are outdated there, a holder takes a rescue beside its copy if no other donor can.
A rescue beside every unfinished copy was the first idea, but a full fleet of three has no room for that. [The design](../rescue-by-progress.md) has the cost.

**Test.** `test_the_only_other_donor_has_a_copy_that_lacks_pages` in `tests/faults/repair/test_rescue.py`.
