# A restarted donor dropped writes that it acknowledged

**Found** by a model, testing the fixes for 0.5.0. A donor was restarted and audited, and a backup was then copied over its store. A program wrote all its pages, and status was OK. After the other donor's loss, reads waited for ever.

**Cause.** A donor knows a backup's page by the mark that it keeps of each label. An audit marked only the places that the host wanted, so empty ones took whatever appeared there. Those pages had later versions, and a write of an earlier one is acknowledged but not stored.

**Fix.** An audit looks at every place of the copy.

**Rejected.** Marking every label at the start, which reads 16 GiB of a 2 TiB store before the first answer.

**Cost.** The first audit after a start also checks the pages that are dirty at the host.

**Test.** `test_a_restarted_donor_stores_writes_where_a_backup_has_filled_empty_places` in `tests/faults/stores/test_misplaced_pages.py`.
