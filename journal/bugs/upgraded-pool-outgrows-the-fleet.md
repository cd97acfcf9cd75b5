# A pool of 0.6.0 that fits only by sharing cannot be repaired after an upgrade

**Found by** a model, as a cost of [giving children their own room](../room-for-children.md).

**How it shows.** Forked workers under `--commit touch` keep running while their host is upgraded, and the fleet lacks the room for each in full. If a donor then dies, their repair fills the others. Pages stay single, also those of other runs.
A pool that just fitted was repaired, but left the two remaining donors 78% full. A worker that then rewrote its pages had not finished after 60 s.

**Cause.** Only a host of 0.6.0 repairs a shared block once for all relatives.

**Fix.** The daemon after 0.6.1 [refuses to take such processes over](../one-release-back.md), and its `--check-config` names them beforehand. Only 0.6.1 has the bug.

**Test.** `test_a_process_whose_pages_it_sealed_keeps_the_daemon_out_only_while_it_lives` in `tests/faults/upgrades/test_too_early.py`.
