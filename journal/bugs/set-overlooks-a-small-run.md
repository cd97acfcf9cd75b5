# `set` overlooked a small run, and changed its namesake

**Found by:** A model, testing the unchanged programs.

**How it showed.** With two hosts, it denied that the run existed, or changed the other host's run without asking.

**Cause.** It chose the host by the paged processes in its status.

**Fix.** A host lists its runs' names. `set` needs `--host` while any host is silent.

**Cost.** That option is needed more often.

**Tests.** `test_set_finds_a_small_run_and_never_guesses_the_host`, in `tests/system/test_advice.py`.
