# A full disk kept the host daemon down

**Found** by a model, testing the fixes for 0.5.0. With no room in the file system of `identity-dir`, every start failed, and programs waited.

**Cause.** Each start wrote `last-start` under another name, and renamed it.

**Fix.** It is overwritten in place, as 0.4.0's counter was. All but the tail of a long path lies in one sector. Going on without the record was
rejected, since it is what exposes an old copy of the state.

**Limit.** The very first start needs room, and so does every start on a file system that never overwrites in place, such as Btrfs.

**Test.** `test_a_daemon_starts_again_on_a_full_disk` in `tests/faults/hosts/test_identity.py`, on a small tmpfs.
