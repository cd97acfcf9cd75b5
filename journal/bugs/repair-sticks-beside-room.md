# Repair stuck for good, though there was room

**Found by:** A model, as what was left of [a wrong answer from `ok-to-stop`](ok-to-stop-but-repair-never-ends.md).

**How it showed.** Three racks had two donors each. Two racks lost one, in turn. Pages then stayed single, though two copies of everything would have fitted.

**Cause.** Extents with a copy in each small rack filled both. The free room was all in the third, with the surviving copies. Rebalancing would have moved those extents, but it waits for repair.

**Fix.** While a host has single copies and only one domain has room, it moves copies there from extents that have none there. Each move makes room for one repair.

**Left,** by reading. Such a repair goes at the pace of moves, at most 32 MiB a second for each host. A host with nothing to repair makes way for others only by ordinary rebalancing, which is slower, and leaves the last few places unused.

**Test.** `test_safe_copies_make_way_when_the_only_room_is_in_the_survivors_rack` in `tests/faults/repair/test_room_for_repair.py`.
