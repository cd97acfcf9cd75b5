# Stores that have lost their names die with their donors (open without systemd)

**Found by** a model.

**How it showed.** Both names of both donors' stores were deleted, on file systems without room for a copy. Both donors were then killed, and the program lost its pages.

**Cause.** Linux frees a file without a name when its last process ends, and cannot name it again. The donors drain, but have nowhere to drain to. A kill within a quarter of a second of losing only the first name does the same.

**Fix.** The donor leaves a descriptor of its store with systemd, and its next process goes on from that file. A stop in order takes the descriptor back, once the store is at its path.
So does a start that finds it there. At first it did not, and another model found that a store which the donor refused could then not be removed.

**No fix is complete.** A file without a name lives only while some process has it open, and no design can keep its owner from deleting every name. So whoever deletes them and then kills every such process has destroyed the store. We can only choose a holder that is seldom killed. [The decision](../keeping-a-stores-name.md) has the others.

**Tests,** in `tests/faults/stores/test_damage_in_use.py`. In the two `test_under_their_units_…`, a script stands in for systemd. That model tried systemd 252 itself, in a guest. `test_donors_are_killed_while_their_stores_have_no_name_and_no_room_for_a_copy` has no such holder, and is expected to fail.
