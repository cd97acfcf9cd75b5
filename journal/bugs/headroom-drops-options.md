# `--headroom` dropped the options of `farfence_attach`

**Found by** a model that tested 0.6.0.

**How it showed.** Under `farfence run --heap local --headroom 16M`, a program asked for a reservation and three copies. It got neither and no error, and lost pages to two deaths.

**Cause.** Any option of a run's share counted as stating its terms, though a program has no way to state headroom.

**Fix.** Headroom is added to the program's options, as is `--commit`. Wherever a run or an earlier call does replace an option, as the manual says, a message names it.

**Test.** `test_a_runs_headroom_is_added_to_the_programs_options` and `test_options_that_a_run_replaces_are_named`, in `tests/system/test_library.py`.
