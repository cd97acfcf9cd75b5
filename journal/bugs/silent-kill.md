# A program that was killed for its pins was not told why

**Found** by a model that tested 0.4.0. The reason was only in the host's log, which the program's user may be unable to read.

**Fix.** The daemon puts the reason in the channel. The evictor borrows descriptor 2, and writes the reason if that is still the program's standard error. The daemon kills the process once it has, or after a second.
We did not let the daemon write: it is root, and the descriptor is the program's to choose.

**Cost.** The kill comes up to a second later.

**Test.** `test_a_program_is_told_why_it_is_killed` in `tests/programs/behaviour`.
