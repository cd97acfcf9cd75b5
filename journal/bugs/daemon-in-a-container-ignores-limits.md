# A daemon in its own cgroup namespace ignored programs' limits

**Found by:** a model, testing 0.5.0 in containers.

**How it showed.** Under a limit of 128 MiB, a reservation of 256 was granted, and a program had 202 resident. Nothing warned of it.

**Cause.** A cgroup outside the daemon's namespace or mounts was skipped, and no cgroup meant no limit.

**Fix.** Such a run gets only what its user has stated with `--limit`, or else 64 MiB and no reservation. The log and status say so, with the remedy.

**Weighed.** Refusing every such program would turn a restart in the wrong namespace into an outage. Reading the limit through the program's own `/proc/PID/root` would trust its mounts, and shows no level above its container.

**Left.** A cgroup of under about 80 MiB can still kill its program. A daemon with no cgroups mounted at all takes its own for unlimited, as under `ip netns exec`.

**Tests.** `test_a_daemon_that_cannot_see_a_cgroup_does_not_take_it_for_unlimited`, in `tests/faults/cache/test_headroom.py`, and `IsOutOfSightBeyondTheReadersNamespace`.
