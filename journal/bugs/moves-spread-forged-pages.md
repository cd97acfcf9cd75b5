# A drain replaced the good copy with a forger's

**Found** by a model. One donor's pages were changed in its store, with checksums to match, and the other holder was drained. Reads then waited for ever.

**Cause.** A move pulled from whichever copy came first, and freed the one that was leaving. Both remaining copies could so come from one donor.

**Fix.** The copy that leaves is the first source, if it is complete and its donor is not ailing. The other is still asked for what that one does not supply.

**Cost.** Every page of a drain now leaves through the draining donor's link. By reading, about half did before.

**Test.** `test_a_drain_moves_its_own_pages_and_not_a_forgers` in `tests/faults/stores/test_forged_pages.py`.
