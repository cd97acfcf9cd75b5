# A backup beside a record had its program killed

**Found** by a model, by reading, and shown by another. With `partition-N.bak` left in `state-dir`, the next daemon killed that program, as if its record had been overwritten.

**Cause.** Every file whose name began with `partition-` counted as a record.

**Fix.** Only a number may follow. The same goes for `run-`, where a backup would have reopened its run twice.

**Test.** `test_a_backup_beside_its_record_is_ignored` in `tests/faults/hosts/test_copied_disks.py`.
