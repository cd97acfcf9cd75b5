# A reservation that was larger than its owner's cgroup got it killed

**Found by:** a model, testing [the fix that judges no `exec`](cgroup-refuses-exec-in-granted-run.md), which caused it. Another found the same kill for the heir of a configured reservation, and for one that a restart raised.

**How it showed.** A script with `--reserve 128M` started a program in a cgroup of 96 MiB. It became the owner, and the kernel killed it. 0.4.0 refused to start it.

**Cause.** A reservation went before a cgroup's room, on the ground that admission had checked it. But it can reach a cgroup in ways that no admission sees.

**Fix.** The room goes first. A cgroup honours the reservations that would pass admission there, those of the runs that hold most first, and pages the others as if they had none.
A process whose own cgroup could never hold the reservation does not become its owner. `status` shows `RESERVATION_SHORT`, and `--check-config` fails for a configured one.

**Cost.** In a crowded cgroup, a new owner or a raised reservation gets its room at the next look, within a second. A reservation is no longer kept when the limit falls below it.

**Tests,** in `tests/faults/cache/test_fence.py`: `test_a_helper_is_paged_in_a_cgroup_that_is_smaller_than_its_runs_reservation` and the three after it.
