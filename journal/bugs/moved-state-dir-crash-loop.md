# After a move of `state-dir`, a full tmpfs crashed the host daemon again and again

**Found by:** A model.

**How it showed.** `state-dir` was moved to another tmpfs, as the manual allows. That later filled up. A write to memory that was granted before the move then killed every daemon with `SIGBUS`, so all programs waited.

**Cause.** `mv` makes holes of zeros, and a page table got its memory only at the grant.

**Fix.** A daemon fills those holes as it takes a process over. If it cannot, it exits with the cause, and programs wait until there is room. The time that this adds to a restart was not measured.

**Test.** `test_a_state_dir_that_was_moved_needs_no_more_room_for_granted_memory` in `tests/faults/stores/test_full_tmpfs.py`.
