# A helper's small cgroup confined its whole run

**Found by:** A model, testing 0.4.0.

**How it showed.** A service started `sleep` in a cgroup of 32 MiB, and itself fell from 151 MiB to 13.

**Cause.** Cgroups were tracked by run, and a run got the least room of any cgroup that held one of its processes.

**Fix.** A cgroup confines a run as a whole only if it holds all of it. Otherwise each process in it is confined alone.

**Cost.** The daemon reads a child's cgroups at each `fork`. The processes of a run that is only partly in a cgroup each have a share of it.

**Test.** `test_a_helpers_cgroup_confines_only_the_helper`, in `tests/faults/cache/test_fence.py`.
