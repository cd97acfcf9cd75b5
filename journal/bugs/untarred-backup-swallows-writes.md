# A backup that was being unpacked became the donor's store

**Found** by a model, testing the fixes for 0.5.0. `tar` unpacked a backup over a running donor's store. The donor then acknowledged writes that it did not keep, and the loss of the other donor left reads waiting.

**Cause.** The donor wrote its store back into the file that it found at the path, which `tar` was still filling. Those pages had later versions, and the reopened store had no marks to tell them by.

**Fix.** The successor is a new file, which is renamed into place.

**Cost.** The restorer's file takes room until it is closed.

**Test.** `test_a_restorer_that_is_still_writing_shares_no_file_with_the_donor` in `tests/faults/stores/test_backups.py`.
