# A backup that came soon after a takeover set versions back

**Found by** a model that tested [the spare record](old-backup-goes-unnoticed.md). 0.7.0 has it too.

**How it showed.** A plain `cp` wrote a backup into the host's file, after a takeover and before the new daemon's first write-back. Donors ignored the program's later writes, and its reads of those pages waited for good, in 8 of 8 runs. No old value was read.

**Cause.** `RecordedCount` keeps each count in memory too, so that a backup cannot lower it. But it first read the record when it gave a number. Copies that are proved need no audit, so a quiet daemon gave none.

**Fix.** It reads the record at its start and at every tick. That covers the numbers of copies and forks too.

**The same mistake elsewhere.** A daemon that went on after a backup put back only some of what it had recorded. The same model showed that the backup's socket kept later daemons from starting, and that its features switched the inner second names off.
Those are now put back too, with the release, and no witness is trusted.

**Tests.** `test_a_backup_sets_no_version_back_before_a_new_daemon_has_given_one` and the next one, in `tests/faults/hosts/test_overwritten_state.py`.
