# A restart changes how running programs commit (open)

**Found by** a model, in 0.6.0.

**How it shows.** A program starts with no `--commit` on a host whose setting is `map`. The daemon restarts with `touch`. An allocation that was refused before is now granted, and writing it kills the program. The opposite change gets sparse mappings refused.

**Cause,** read from the code and not confirmed. `Runs::apply` takes an unstated `commit` from the present setting, and the run's record does not keep the result.

**Test,** expected to fail: `test_a_restart_with_another_default_leaves_a_runs_way_to_commit` in `tests/faults/cache/test_lasting_terms.py`.
