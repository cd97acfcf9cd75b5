# A state that was restored from a backup gave zeros

**Found** by two models. One read that a stale `state-dir` could be written back over the original's own files. The other restored both `state-dir` and `identity-dir` into new files, and a program read zeros from pages that it had written.

**Cause.** [Every guard](stale-state-is-taken-for-current.md) compared one file with another, and a backup can restore them all.

**Fix.** The daemon counts the changes to a process's versions in its record, and then in its channel, which no backup has. The next daemon kills a process whose record is behind, and logs why. It refuses to start if the host's file is older than a record.

**Rejected.** Refusing to start on a channel's word, since a program can write there, and could then keep every other waiting. A file's change time, which `chown` and a new label alter too.

**Cost.** Three stores for each page written back. The program is killed even if its latest state still exists elsewhere.

**Checked** by a model that did not write the fix. The finder's script now ends in a broken pipe, because the program is killed before it can read. The second test takes the same steps, and accepts only that kill with its reason.

**Since then,** [two more forms](old-state-without-write-back.md) were shown and fixed.

**Tests.** `test_an_old_state_that_is_written_over_the_original_is_not_served` and `test_a_state_and_an_identity_from_one_backup_serve_no_old_page` in `tests/faults/hosts/test_copied_disks.py`.
