# A restart changes how running programs commit

**Found by** a model, in 0.6.0.

**How it shows.** A program starts with no `--commit` on a host whose setting is `map`. The daemon restarts with `touch`. An allocation that was refused before is now granted, and writing it kills the program. The opposite change gets sparse mappings refused.

**Cause.** `Runs::apply` takes an unstated `commit` from the present setting, and the run's record does not keep the result.

**Fix.** Admission writes the result into the run's record. See [the design](../lasting-terms.md). A run that 0.6.0 admitted gets the setting of the first daemon that takes it over.

**Test.** `test_a_restart_with_another_default_leaves_a_runs_way_to_commit` in `tests/faults/cache/test_lasting_terms.py`.
