# A program that a restored state lacked waited for ever (partly open)

**Found** by a model, checking [the fix for restored states](restored-state-and-identity.md). `state-dir` and `identity-dir` are restored from one backup, and the later state is deleted. A program that began after the backup then waited at its next miss, until it was killed.

**Cause.** Its key and versions were only in the deleted record, so its pages cannot be read again. The daemon found programs by their records, and never learned of this one.

**Fix.** A new daemon already looks through `/proc` for channels whose evictor has ended. It now also kills a process whose channel names a living evictor that the daemon does not serve, and logs that.
An earlier attempt stopped because a process that was attaching when the daemon died looked the same. So a channel now names its evictor only once the record is saved and the process is served.

**Rejected.** Refusing to start: a program can write to its channel, so any user could keep every other's programs waiting.
Keeping a second page table in each process: its key would then be in the program's memory, and every write-back would store twice, to survive an operator's deleting the first.

**Cost.** The program is killed even if its record still exists elsewhere.

**Since then,** this covers [a backup of an earlier boot](earlier-boots-backup-strands-programs.md) too.

**Test.** `test_a_program_that_a_restored_state_lacks_is_not_left_waiting` in `tests/faults/hosts/test_copied_disks.py`. As an expected failure it gave up after 5 s. It now has the rig's usual patience.
The program is still lost, so `test_such_a_program_keeps_its_pages` is expected to fail.
