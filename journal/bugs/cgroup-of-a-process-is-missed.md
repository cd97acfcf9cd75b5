# The daemon can miss which cgroup a process is in (open)

**Found by** a model, in 0.6.0.

**How it shows.** A paged process is moved into a cgroup, and at once fills more than its limit. Or `main` calls `pthread_exit`, and another thread grows slowly. The kernel kills it.

**Cause,** read from the code and not confirmed. `MemoryCgroups::tick` looks at each process's cgroups once a second. It reads `/proc/PID/cgroup`, where version 1 shows `/` for a first thread that has ended.

**Tests,** expected to fail:

- `test_a_program_whose_first_thread_has_ended` in `tests/faults/cache/test_cgroup_kills.py`
- `test_a_program_that_grows_just_after_it_has_entered` in `tests/faults/cache/test_cgroup_kills.py`
