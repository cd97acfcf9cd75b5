# A donor that forges pages counts as a copy (open)

**Found** by a model. A donor's pages were changed in its store, with checksums to match. No such page was accepted, but the host went on counting that donor's copies, even after it had read some. Once the other holder was lost, reads waited for ever.

**Cause.** Audits trust the donor's checksums. A page that does not open is only logged, and written afresh.

**Tried, and undone.** Such a page made its donor ail, so that all the host's copies moved off it. That [destroyed good copies](draining-a-forger-destroys-good-copies.md).

**Considered.** Only the host has the key, so it would have to read every copy back, again and again. Even that proves nothing of a donor that lies, which can answer checks truly and change the page afterwards.
Having the donor forget the page would make the access fail instead of waiting. That rests on the forger's help, and saves no page.

**Tests,** in `tests/faults/stores/test_forged_pages.py`, both expected to fail: `test_copies_leave_a_donor_that_has_served_a_forged_page` and `test_forged_pages_that_nobody_has_read_do_not_count`.
