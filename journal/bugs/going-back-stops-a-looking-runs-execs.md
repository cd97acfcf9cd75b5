# After going back to 0.6.1, a run that looks ahead can start no program (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** 0.6.1's `--check-config` passed. Every `exec` in a paged process of the run then failed with `EPERM`.

**Cause,** by reading, and by the message. Such a run loads `lib/look-ahead/libfarfence-preload.so`, which the package of 0.6.1 lacks. `prospect_of` (`exec.cpp`) then refuses each program.

**Lead.** No fix has been tried. Fall back on the plain library.

**Test.** `test_a_run_that_looks_ahead_can_still_start_programs`, in `tests/faults/upgrades/test_going_back.py`, is expected to fail. It replaces the files as dpkg would.
