# A parent that updates its heap after a fork is killed by its cgroup (open)

**Found by:** a model, testing forks in cgroups. 0.4.0 has it too.

**How it shows.** In a cgroup of 256 MiB, a service with `--reserve 128M` filled 200 MiB, forked a child that only read, and updated each page once. The kernel killed it in 7 runs of 7, at 1 and 25 Gbit/s.

**Cause.** It is [`parent-rewrites-outgrow-the-overdraft`](forked-workers-overfill-the-host.md) under a hard limit. Each write leaves the old page with the child, which gives it up only at the link's pace. The cgroup's margin is an eighth, and neither the fork nor the writes wait for room.

**Why it is open.** No fix was built, since none of these is small and safe:

- Protecting the parent's pages makes a service's writes to its own reservation wait for its child's write-backs.
- Making `fork` wait until the cgroup could hold everything twice stalls every service that only starts a helper, and could never end for a reservation of over half the cgroup.
- Keeping half of each cgroup free costs every program that never forks.

**Test.** `test_nor_does_such_a_parent_overfill_its_cgroup`, in `tests/faults/cache/test_fence.py`, is an expected failure.
