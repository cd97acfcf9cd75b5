# An ignored `SIGCHLD` hides that a container is paged (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** An `exec` took 64 MiB of local memory under a limit of 8, and a checkpoint was passed on. The usual engines are not known to ignore that signal.

**Cause,** by reading. In `ask_runtime` (`src/container/main.cpp`), `waitpid` fails with `ECHILD`. `run_of_container` takes any failure to mean a plain container.

**Lead.** No fix has been tried. Reset the signal for that call, and fail if the state is unknown.

**Test.** `test_the_caller_may_ignore_sigchld`, in `tests/faults/containers/test_unusual_callers.py`, is expected to fail. A script stands for CRIU.
