# A state from before a reboot had a stranger killed

**Found** by a model, on two boots of a QEMU guest. Both of a host's folders are restored after a reboot. The daemon killed the process that now had an old evictor's thread id.

**Cause.** A task is known by its number and its pidfd's inode. Both start again at each boot and rise in step, so they repeat together.

**Fix.** The state has the kernel's boot id. One with records from another is refused before any is used, by `--check-config` too, and the message says to remove it. No program can be waiting for it.

**Rejected.** Taking the records for ended, and going on. The state's other contents, such as its times, are of the old boot too.

**Test.** `test_a_state_from_before_a_reboot_is_refused` in `tests/faults/hosts/test_identity.py`, with a boot id that is mounted over the real one.
