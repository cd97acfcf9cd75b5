# The daemon can miss which cgroup a process is in

**Found by** a model, in 0.6.0.

**How it shows.** A paged process is moved into a cgroup, and at once fills more than its limit. Or `main` calls `pthread_exit`, and another thread grows slowly. The kernel kills it.

**Cause,** in 0.6.0. `MemoryCgroups::tick` looks at each process's cgroups once a second. It reads `/proc/PID/cgroup`, where version 1 shows `/` for a first thread that has ended.

**Fix.** The daemon also reads a process's cgroups whenever it has brought in 4 MiB. If the first thread shows in the top cgroups of version 1, it asks another thread. No fault waits for that reading, since it takes a lock in the kernel that others can hold for long. The cgroup's margin covers what comes in meanwhile.

**Cost.** One small read of `/proc` for each 4 MiB that comes in.

**Tests.** `test_a_program_whose_first_thread_has_ended` and `test_a_program_that_grows_just_after_it_has_entered`, in `tests/faults/cache/test_cgroup_kills.py`.
