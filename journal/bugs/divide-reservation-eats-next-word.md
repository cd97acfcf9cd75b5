# `--divide-reservation` swallowed the next word

**Found** by a model, testing 0.4.0. `run --divide-reservation --reserve 8M -- server` said that `--reserve` had no value.

**Cause.** The search for the program's first word skipped two words for every option, and this is `run`'s only flag.

**Fix.** It skips one for a flag. It costs nothing.

**Test.** `test_a_flag_of_run_takes_no_value` in `tests/system/test_command_lines.py`.
