# `resize` never ends if few donors may take the copies

**Found by** a model, in 0.6.0.

**How it shows.** Five donors in three racks hold a run with three copies. One is told to shrink, and its neighbour in the rack has room for all that it holds. The moves stop part-way, and nothing says why. A drain of the same donor takes seconds.

**Cause.** `check_room` judges the change as a drain, which may fill its targets. But the moves come from `excesses_in`, which fills a target only to the fleet's mean.

**Fix.** A donor that holds more than it lends counts as [short of room](../making-room.md). Its copies may then fill any donor, as those of a drain may, and others make way for them.

**Cost.** A shrink now copies as fast as a drain, and not at 32 MiB a second for each host.

**Test.** `test_a_donor_shrinks_though_only_one_other_may_take_its_copies` in `tests/faults/repair/test_stuck_moves.py`.
