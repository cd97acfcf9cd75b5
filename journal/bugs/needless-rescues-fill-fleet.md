# Needless rescues used up the room for repair

**Found** by a model, testing 0.4.0. With a host away and no failure, donors made third copies until they were full. After one death extents stayed single, and a second destroyed pages.

**Cause.** A repaired copy lacks the discarded pages that its partner still holds. Their digests therefore differed for good, and any difference called for a rescue.

**Fix.** The copy that lacks pages is [filled where it lies](../rescue-by-progress.md), and then the two are equal. Only a page that is outdated in the other copy calls for a rescue.

**Cost.** Discarded pages are copied, into room that was already granted.

**Test.** `test_copies_that_differ_in_discarded_pages_take_no_more_room` in `tests/faults/repair/test_rescue.py`.
