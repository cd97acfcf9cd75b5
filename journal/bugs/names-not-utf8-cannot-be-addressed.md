# Names that are not UTF-8 could not be addressed

**Found** by a model, testing 0.4.0. `explain` and `set` could not find such a run, and `forget` reported success while the hosts kept such a donor.
A program's long name gets there by itself, when it is cut inside a character.

**Cause.** Commands travel as JSON, which replaces bad bytes, and the result was compared with the raw name.

**Fix.** Both sides are compared in the form in which they travel. Refusing such names would have stopped programs that run today.
A host that still hears the donor now answers `forget` with an error, which the command reports.

**Cost.** Two names that differ only in their bad bytes count as one.

**Tests.** `test_a_run_is_found_under_the_name_that_is_shown` in `tests/system/test_command_lines.py`, and `test_a_donor_whose_name_is_not_utf8_is_forgotten` in `tests/system/test_exporter.py`.
