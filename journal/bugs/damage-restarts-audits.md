# Each damaged page sent the audits back to the start

**Found** by a model, testing 0.4.0. With one damaged page in each of 8,134 copies, 2,404 were mended after 11 minutes, and the pace had fallen to nothing.

**Cause.** Each find changes the donor's generation, so all its copies are audited again, and audits began at the lowest extent.

**Fix.** Jobs go round the queue, so one pass finds and mends all the damage, and a second confirms it. An answer from a newer generation no longer holds up the next request.

**At ten times the size** that was not enough. With 640 GiB of sparse memory and 92,000 damaged copies, 7,100 were mended in 87 s: each find made the host go through all its extents.
Now the loss of a page that the donor has not checked since its start leaves the generation as it is. No audit can have vouched for that page, and the audit that follows a start checks it. The same run then took 32 s.

**Cost.** None. Damage to a page that has been checked still costs an audit of all the donor's copies, but such finds share them.

**Tests.** `test_a_store_with_a_damaged_page_in_every_copy_is_mended` in `tests/faults/repair/test_progress.py`, and `DamageThatNoAuditCanHaveMissedCallsForNoOther`.
