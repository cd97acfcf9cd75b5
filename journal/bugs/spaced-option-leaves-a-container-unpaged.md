# An option of crun leaves a container unpaged (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** With a limit of 8 MiB, the container took 64 of local memory. With `--cgroup-manager=disabled` it was paged.

**Cause,** by reading. `RuncCall` knows only which of runc's options take values. It takes `disabled` for the command, and an unknown command is passed on untouched.

**Lead.** No fix has been tried. Refuse a call whose command is in doubt.

**Test.** `test_an_option_that_only_crun_has_may_have_its_value_apart`, in `tests/faults/containers/test_unusual_callers.py`, is expected to fail. A script stands for crun.
