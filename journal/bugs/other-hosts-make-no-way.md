# Other hosts do not make way for a stuck repair

**Found by:** A model, testing [the fix for one host](repair-sticks-beside-room.md).

**How it shows.** Three racks of two donors serve three hosts. Two racks lose a donor in turn, which leaves the rest 97% full. After 40 s, 4-8 MiB were still single beside 28-32 MiB of room.

**Cause,** by reading. That room is in the surviving copies' rack, and the copies that could move there are other hosts'. A host moves copies out of the way only for its own repairs.

**Fix.** Donors tell each host how many unsafe extents [the others have](../fleet-table.md), and it makes way for those as for its own.

**Test.** `test_so_do_those_of_other_hosts` in `tests/faults/repair/test_room_for_repair.py`.
