# `exec --process` rewrites the caller's file (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** After one use in a paged container, the file named the launcher, and held the run's token. Engines write a new file each time, and are not affected.

**Cause,** by reading. `prepare_exec` (`src/container/main.cpp`) saves its edits over that file. Two calls at once also share one draft, so one could join the other's run.

**Lead.** No fix has been tried. Hand runc a copy.

**Test.** `test_one_process_file_serves_a_paged_container_and_a_plain_one`, in `tests/faults/containers/test_unusual_callers.py`, is expected to fail.
