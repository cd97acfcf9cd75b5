# After `state-dir` was deleted, children of `fork` were killed

**Found by** a model, before 0.7.0, which listed it as known.

**How it showed.** Until the daemon restarted, no run could begin, and each child of `fork` was killed with a message.

**Cause.** A child's page table gets its name after the fork, and there was no folder for it. Only a start put the files back.

**Fix.** Before it records a process or a run, the daemon looks whether the host's file is still its own (`StateDir::mend`). If not, it makes and locks the folder again, and links the files back from their second names.
A new page table gets its second name first, so a deletion at that moment cannot leave it without any.
If the second names are gone too, running programs go on and can fork. New runs are then refused with the cause, since no other daemon could take them over.

**Cost.** One `stat` for each run, and two for each process.

**Tests.** `test_children_and_new_runs_need_no_restart` and the next one, in `tests/faults/hosts/test_meddled_state.py`.
