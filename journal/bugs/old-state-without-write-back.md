# Two old states still passed for the latest

**Found** by a model, reading [its own fix](restored-state-and-identity.md), and shown by another.

- A program had only allocated memory since the backup. The restored record lacked those extents, but the counts of changes agreed, so it was taken over.
- A backup was written over the files of a running daemon, which served from it.

**Cause.** Only changes to versions were counted, and the counts were compared only at a start.

**Fix.** Commitments and releases count too. The daemon also keeps the count in its own memory, and compares the record's whenever it reads a version. If that is lower it aborts, and the next daemon kills the program with the reason.

**Cost.** One load for each version that is read.

**What is left,** by reading. A restorer that wrote a file's end before its start would have a moment unseen. A program that began after the backup [waits](program-younger-than-the-state-waits.md).

**Tests,** in `tests/faults/hosts/test_copied_disks.py`: `test_a_state_from_before_an_allocation_is_not_served` and `test_an_old_state_that_is_written_under_a_running_daemon_is_not_served`.
