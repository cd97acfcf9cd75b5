# A donor that forged pages counted as a copy (partly open)

**Found** by a model. A donor's pages were changed in its store, with checksums to match. No such page was accepted, but the host went on counting that donor's copies, even after it had read some. Once the other holder was lost, reads waited for ever.

**Cause.** Audits trust the donor's checksums. A page that did not open was only logged, and written afresh.

**Tried, and undone.** Such a page made its donor ail, so that all the host's copies moved off it. That [destroyed good copies](draining-a-forger-destroys-good-copies.md).

**Fix.** The host [reads copies back](../reading-back.md), and mends them in place. That entry also says what a lying donor can still hide, and why.

**Narrowed.** A forgery in pages that no program read still counted for good. Each process's extents are now read back in turn, in a day and a half. That is as long as plain damage can hide from the scrub of a donor of 2 TiB. With 80 TiB of copies on 40 donors and 300 hosts, it comes to 17 MB/s for each donor and 2 MB/s for each host, by arithmetic.

**No fix is complete.** Take any check that ends with "this copy is good". A donor can answer it truly, and change the page a moment later. The host has then seen just what it would have seen of an honest donor, so it must either count both copies or neither.
For that reason we did not add a reading after each restart of a donor, whole or by sample. It would pass up to 1.5 TiB through the link, about nine minutes, and catch only a forger who chose that moment. `--copies 3` survives one liar and one failure.

**Tests,** in `tests/faults/stores/test_forged_pages.py`, and the simulator's seeds from 2,000,000,000. `test_a_forgery_that_nobody_has_read_is_no_reason_to_let_the_other_copy_go` is expected to fail.
