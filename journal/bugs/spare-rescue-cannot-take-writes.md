# A rescue without a slot took no writes

**Found** by a model, testing 0.4.0. A donor died under writes, so extents got a third copy. The other two holders died in turn while the host's daemon was away, and donors rescued everything.
When the daemon returned, pages stayed single and writes waited, although two living donors held them.

**Cause.** Three of an extent's four slots named dead donors. One rescue got the fourth, and the other stayed a spare, which takes no writes and is not counted.

**Fix and cost.** As for [a rack that goes down in steps](rack-goes-down-in-steps.md): the least useful copy leaves its slot.

**Test.** `test_both_rescues_take_writes_when_three_slots_name_dead_donors` in `tests/faults/repair/test_spare_copies.py`. On 0.4.0, pages were still single after a minute.
