# `brk` beside the executable succeeded, and gave no memory

**Found by** a model that tested 0.6.0.

**How it showed.** Maxima died of `SIGSEGV` at its start.

**Cause.** The kernel's way to refuse is to answer with the present break. Ours is higher than the request, which libc takes for success.

**Fix.** The answer is zero, so libc fails and asks again. A message names `--heap local`, under which Maxima works.
We also tried to give such a program a local break. Maxima then computed, but failed in its own `free` as it ended, for a reason that we did not find.

**Test.** `test_a_break_beside_the_executable_is_refused_with_the_remedy`, in `tests/programs/behaviour/test_small_processes.py`.
