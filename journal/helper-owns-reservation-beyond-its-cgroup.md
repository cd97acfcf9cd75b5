# A helper that owns a reservation larger than its cgroup is killed (open)

**Found by:** a model, testing [the fix that judges no `exec`](cgroup-refuses-exec-in-granted-run.md), which caused it.

**How it shows.** A script with `--reserve 128M` starts a program in a cgroup of 96 MiB. It becomes the owner, and the kernel kills it. 0.4.0 refused to start it.

**Cause,** as read. The choice of an owner ignores a process's cgroups, and an owner's floor is above its room.

**No fix has been built.** The fix that caused it stays, since before it such a run could start no program in that cgroup at all.

**Test,** expected to fail: `test_a_helper_is_paged_in_a_cgroup_that_is_smaller_than_its_runs_reservation`, in `tests/faults/test_fence.py`.
