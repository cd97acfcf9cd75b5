# A donor that forges pages counts as a copy (open until one is read)

**Found** by a model. A donor's pages were changed in its store, with checksums to match. No such page was accepted, but the host went on counting that donor's copies, even after it had read some. Once the other holder was lost, reads waited for ever.

**Cause.** Audits trust the donor's checksums. A page that did not open was only logged, and written afresh.

**Fix.** A page that does not open, though its checksum is right, makes its donor *ailing* for an hour. Status names it, and all the host's copies move off it, filled from their partners. A page that is garbled on the way fails its checksum, and blames nobody.

**Cost.** Somebody who can change traffic can make a sound donor ail, as they can by dropping it.

**What is left.** The copies count until the host reads a forged page, and then until they have somewhere to move to. A restarted daemon finds out anew. If the other copy goes first, reads wait.
Only the host has the key, so it would have to read every copy back, again and again. Even that proves nothing of a donor that lies, which can answer checks truly and change the page afterwards.

**Considered.** Having the donor forget the page, so that the access fails instead of waiting. That rests on the forger's help, and saves no page.

**Tests,** in `tests/faults/test_forgeries.py`: `test_copies_leave_a_donor_that_has_served_a_forged_page`, and `test_forged_pages_that_nobody_has_read_do_not_count`, which is expected to fail.
