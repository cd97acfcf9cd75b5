# A kill lost the pages of a deleted store that was being written back

**Found by** a model.

**How it showed.** Both donors' stores were deleted, and each donor was killed just after it had made its new file. Most pages were lost.

**Cause.** The pages moved piece by piece from a file that only the process held.

**Fix.** A store in use has a second name, so a deleted one is linked again and no page moves. [The decision](../keeping-a-stores-name.md) has the rest, and what is left.

**Cost.** See the decision.

**Tests.** `test_every_store_loses_its_name_in_use_and_is_whole_as_soon_as_it_has_it_again` in `tests/faults/stores/test_damage_in_use.py`.
