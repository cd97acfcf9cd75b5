# Stores that have lost their names die with their donors (open)

**Found by** a model.

**How it showed.** Both names of both donors' stores were deleted, on file systems without room for a copy. Both donors were then killed, and the program lost its pages.

**Cause.** Linux frees a file without a name when its last process ends, and cannot name it again. The donors drain, but have nowhere to drain to. A kill within a quarter of a second of losing only the first name does the same.

**Fix.** None, but to restart such donors in order. [The decision](../keeping-a-stores-name.md) has what was considered.

**Tests.** `test_donors_are_killed_while_their_stores_have_no_name_and_no_room_for_a_copy` in `tests/faults/stores/test_damage_in_use.py`, which is expected to fail.
