# A pool of 0.6.0 that fits only by sharing cannot be repaired after an upgrade (open)

**Found by** a model, as a cost of [giving children their own room](../room-for-children.md).

**How it shows.** Forked workers under `--commit touch` keep running while their host is upgraded, and the fleet lacks the room for each in full. If a donor then dies, their repair fills the others. Pages stay single, also those of other runs.
A pool that just fitted was repaired, but left the two remaining donors 78% full. A worker that then rewrote its pages had not finished after 60 s.

**Cause.** Only a host of 0.6.0 repairs a shared block once for all relatives.

**Not fixed.** That code caused several of the faults for which sharing was removed. End such a pool, or add room, before the upgrade. Going back to 0.6.0 restores the sharing of unchanged blocks.

**Test.** `test_a_pool_that_fits_only_by_sharing_is_repaired` in `tests/faults/upgrades/test_shared_blocks.py`, which needs `EARLIER_BUILD`. It passes if only the donors are upgraded, and is expected to fail once the host is.
