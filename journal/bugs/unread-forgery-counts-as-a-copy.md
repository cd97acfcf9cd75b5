# A donor that forged pages counted as a copy

**Found** by a model. A donor's pages were changed in its store, with checksums to match. No such page was accepted, but the host went on counting that donor's copies, even after it had read some. Once the other holder was lost, reads waited for ever.

**Cause.** Audits trust the donor's checksums. A page that did not open was only logged, and written afresh.

**Tried, and undone.** Such a page made its donor ail, so that all the host's copies moved off it. That [destroyed good copies](draining-a-forger-destroys-good-copies.md).

**Fix.** The host [reads copies back](../reading-back.md), and mends them in place. That entry also says what a lying donor can still hide, and why.

**Still open.** A forgery counts until its host reads one. Reading every copy back after a donor's restart would pass 1.5 TiB through its link, about nine minutes at 25 Gbit/s, and prove nothing: whoever can write the store can do so again afterwards. It was not built. `test_a_forgery_that_nobody_has_read_is_no_reason_to_let_the_other_copy_go` is expected to fail.

**Tests,** in `tests/faults/stores/test_forged_pages.py`, and the simulator's seeds from 2,000,000,000.
