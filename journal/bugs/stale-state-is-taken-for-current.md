# A state that was copied in use gave wrong pages

**Found by:** a model, reading [the fix for a host's identity](../host-identity.md). Another showed it: in 5 runs of 12 a program read about 4,000 wrong pages, and in the others it crashed or hung.

**How it showed.** `state-dir` was copied under a running daemon, the original was deleted, and the daemon was started on the copy.

**Cause.** A copy was known only by its original, or by an older incarnation. This one had neither.

**Fix.** A daemon writes its file's device and inode into that file, and clears them when it stops in order. A file that names another is a copy from before such a stop, and is refused.

**Cost.** After a crash, a state cannot be moved to another file system. It can still be renamed.

**Since then,** [the channel shows up](restored-state-and-identity.md) a stale copy that passes these checks.

**Tests.** `test_a_state_that_was_copied_in_use_is_not_served_once_the_original_is_gone`, in `tests/faults/hosts/test_copied_disks.py`, and `test_a_state_leaves_its_file_system_after_an_orderly_stop`.
