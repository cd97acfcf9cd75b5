# The launcher lands among a program's arguments (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** `tini PROGRAM start -- port=80` gave the program the launcher's five words as arguments. It had no run, limit or reservation, and nothing said so.

**Cause,** confirmed. `start_of_command` (`src/container/edits.cpp`) takes the first `--` after an init's name for the init's own, even if a program's name comes first.

**Lead.** No fix has been tried. Accept only options before that `--`.

**Test.** `test_a_program_gets_its_own_two_dashes`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail.
