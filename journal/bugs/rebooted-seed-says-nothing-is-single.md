# Status vouched for two copies just after its seed had rebooted

**Found by:** A model, checking a record of rolling reboots against the guarantees.

**How it showed.** A script rebooted the next donor once `single_copy_bytes` was 0, as the guarantees allow. For up to half a second after the only seed came back empty, it was 0 although repair had not ended. About 30,000 of 128,000 pages were lost.

**Cause.** An empty donor knows no host until one calls it. The sum over no hosts was 0, and passed for proven, since no known host was silent.

**Fix.** With no host found, the totals of copies and losses are null. We weighed waiting until the seed is a few seconds old, but that still trusts one that is cut off.

**Cost.** A fleet that truly has no host shows null there too.

**Test.** `test_a_rebooted_seed_that_has_heard_nobody_vouches_for_no_copy` in `tests/faults/reports/test_unseen_nodes.py`.
