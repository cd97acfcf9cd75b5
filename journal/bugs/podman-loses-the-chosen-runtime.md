# podman loses the chosen runtime (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** With a runtime that keeps its own state, no container started. With runc only in `/usr/local/sbin`, one started but could not be paused.

**Cause,** confirmed by a runtime that logged its calls. `become_runtime` (`src/container/main.cpp`) goes by the environment at each call. podman 4.3 gives `conmon_env_vars` only to calls through conmon, and `pause` gets no `PATH`.

**Lead.** No fix has been tried. Take the runtime from a file.

**Test.** `test_podman_calls_the_chosen_runtime_throughout`, in `tests/faults/containers/test_unusual_callers.py`, is expected to fail. It shows the first of the two.
