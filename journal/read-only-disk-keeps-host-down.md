# A read-only disk keeps the host daemon down

**Found** by a model, testing the fixes for 0.5.0. Once the file system of `identity-dir` has become read-only, as ext4 does after an error, a restart fails with that cause, and programs wait. 0.4.0 does the same. **Open.**

**Cause.** Every start writes `last-start` there, with its count of the boot's starts.

**Why it does not start without that.** We weighed skipping the write when the state is of the recorded boot, and did not build it. The count would fall behind. A copy of the state that was taken
just before that start would then pass for the latest, and could give programs old pages and use nonces again. The next boot would also name too low a count as its proof that this one has ended.
A loud wait is better than either. See also [full-disk-keeps-host-down.md](full-disk-keeps-host-down.md).

**The way out.** While the daemon is down, copy the directory to a disk that can be written, and set `identity-dir` to it.

**Tests.** `tests/faults/test_read_only_disk.py` has the expected failure, and the way out.
