# A stale state is taken for current (open)

**Found** by a model, reading the checks on `state-dir`. The directory is copied while programs run. Later the daemon stops, the original is deleted, and the daemon starts on the copy.
It serves from the old page tables. In 12 runs, the program read about 4,000 wrong pages 5 times, died of `SIGSEGV` 3 times, and gave no answer within 5 s in the rest.

**Cause,** by reading. `check_is_latest` knows a copy by its original still being there, or by a later start. This one has neither sign, so it looks like a move, which is allowed.
A page that was first written out after the copy has no version in it, and reads as zeros.

**Not fixed.** No fix was tried. Each channel could hold a count that its record must match.

**Test.** `test_a_state_that_was_copied_in_use_is_not_served_once_the_original_is_gone` in `tests/faults/test_lookalikes.py` is expected to fail. With a move in place of the copy, it passes.
