# A real-time signal that killed the daemon ended the supervisor too

**Found** by a model. All three processes ended with "string pointer is null", and programs waited.

**Cause.** `sigabbrev_np` has no name for those signals, and formatting its null threw.

**Fix.** Such a signal is given by its number.

**Cost.** None.

**Test.** `test_a_signal_with_no_name_is_a_death_like_another` in `tests/faults/hosts/test_supervision.py`.
