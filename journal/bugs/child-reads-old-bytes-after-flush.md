# A child read old bytes in new memory, after a kill during `mprotect`

**Found by:** A model, testing the fix for [mprotect-empties-reservation](mprotect-empties-reservation.md). No release has the bug.

**How it showed.** The daemon was killed while a run with a reservation made dirty pages read-only. A later child discarded them, and still read the old data.

**Cause.** The daemon mapped flushed pages again before it marked their order as settled. The next daemon settled the order once more, and counted them as unmapped. A discard skips the kernel when no page counts as mapped.

**Fix.** They are mapped after the order is settled, so a new daemon finds them in the outbox and in `pagemap`. Reading the other places that map a page (faults, deliveries, `mremap`, a new child) showed no such gap.

**Cost.** No work is added. A kill at that moment leaves the pages of one order unmapped until they are next read.

**Test.** `test_a_kill_during_mprotect_leaves_no_page_mapped_unseen`, in `tests/faults/cache/test_kept_reservations.py`.
