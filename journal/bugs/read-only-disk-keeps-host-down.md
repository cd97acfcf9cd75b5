# A read-only disk kept the host daemon down

**Found** by a model, testing the fixes for 0.5.0. Once the file system of `identity-dir` had become read-only, as ext4 does after an error, a restart failed with that cause, and programs waited. 0.4.0 does the same.

**Cause.** Every start wrote `last-start` there, with its count of the boot's starts. We first kept it so, since a count that fell behind would let an old copy of the state pass for the latest.

**Fix.** That count is no longer the only guard. A program's channel [shows up an old state](restored-state-and-identity.md), and [no number is given twice](restored-state-repeats-numbers.md).
So a daemon goes on, with a warning, if the disk is read-only and the record would differ only in its count. That is the same as a restored `identity-dir`, which was always allowed.

**Left.** Any other start is refused, such as the first after a reboot, and `--check-config` fails. Copy the directory to a disk that can be written, and set `identity-dir` to it.

**Tests.** `tests/faults/hosts/test_read_only_disk.py`, with a read-only bind mount.
