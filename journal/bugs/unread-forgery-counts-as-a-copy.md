# A donor that forged pages counted as a copy

**Found** by a model. A donor's pages were changed in its store, with checksums to match. No such page was accepted, but the host went on counting that donor's copies, even after it had read some. Once the other holder was lost, reads waited for ever.

**Cause.** Audits trust the donor's checksums. A page that did not open was only logged, and written afresh.

**Tried, and undone.** Such a page made its donor ail, so that all the host's copies moved off it. That [destroyed good copies](draining-a-forger-destroys-good-copies.md).

**Fix.** The host [reads copies back](../reading-back.md), and mends them in place. That entry also says what a lying donor can still hide, and why.

**Tests,** in `tests/faults/stores/test_forged_pages.py`, and the simulator's seeds from 2,000,000,000.
