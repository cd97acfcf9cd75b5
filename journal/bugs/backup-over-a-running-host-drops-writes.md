# A backup over a running host's state had writes dropped

**Found by** a model. 0.6.0 has it too.

**How it showed.** An operator copied a backup over `state-dir` while the daemon ran. A younger program then rewrote its memory, and status showed no problem. Its reads waited for ever.

**Cause.** The counts of versions, copies and forks lived only in the mapped file, so they fell back. Donors keep the later version of a page, and acknowledge the write.

**Fix.** The daemon counts in its own memory too, and raises the record again. If the backup lacks a donor that it knows, it stops. A new daemon now also refuses a record that lacks a donor which some page table names.

Our first rule stopped the daemon for any backup from before its start. An existing test showed that such a backup can be harmless.

**Cost.** Three more atomic steps for each number. It was not measured.

**What is left.** Overwriting a file destroys what it held, as deleting it does. So a program is still lost if the backup has its page table or lacks its donors, or if `cp` has cut a file short just as the daemon reads it. The daemon then stops. It also does if a donor has only moved since the backup.
A backup of an earlier boot goes unnoticed until the next daemon refuses it. Another model found these two.

**Test.** `test_a_backup_over_the_hosts_record_in_use_has_no_write_dropped` in `tests/faults/hosts/test_copied_disks.py`.
