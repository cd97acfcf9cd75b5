# `forget` destroyed rescues without `--force`

**Found** by a model, testing 0.4.0. A stopped donor held only rescues, which were the last copies. `forget` had no objection, and every page was lost.

**Cause.** The objection counted the copies that hosts knew of.

**Fix.** An extent with no complete copy up counts as depending on every donor that is not up.

**Cost.** While such an extent exists, any dead donor needs `--force`.

**Tests.** `test_a_donor_that_holds_only_rescues_is_waited_for_and_not_forgotten` in `tests/faults/repair/test_proof_of_loss.py`.

**The first reproduction's premise is gone.** It knew a rescue by the size of the store, which now [has memory for more than its pages](granted-memory-is-not-backed.md). With a fixed wait instead, it passes. The test above replaces it.
A model that did not write the fix found the test looser: rebalancing could give the donor a known copy, which alone makes `forget` refuse. It now drains that donor first, as the script did.
