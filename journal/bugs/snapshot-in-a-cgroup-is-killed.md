# A parent that updates its heap after a fork was killed by its cgroup

**Found by:** a model, testing forks in cgroups. 0.4.0 has it too.

**How it shows.** In a cgroup of 256 MiB, a service with `--reserve 128M` filled 200 MiB, forked a child that only read, and updated each page once. The kernel killed it in 7 runs of 7, at 1 and 25 Gbit/s.

**Cause.** It is [`parent-rewrites-outgrow-the-overdraft`](forked-workers-overfill-the-host.md) under a hard limit. Each write leaves the old page with the child, which gives it up only at the link's pace. The cgroup's margin is an eighth, and neither the fork nor the writes wait for room.

**Fix.** If the cgroup could not hold its pages twice, the parent's are write-protected too, and [its copies are rationed](../headroom.md). Its writes wait for the child's write-backs only while the cgroup is really full.

**Weighed.**

- Making `fork` wait until the cgroup could hold everything twice stalls every service that only starts a helper, and could never end for a reservation of over half the cgroup.
- Keeping half of each cgroup free costs every program that never forks.

**Test.** `test_nor_does_such_a_parent_overfill_its_cgroup`, in `tests/faults/cache/test_fence.py`. `test_headroom.py` there restarts the daemon under such a parent.
