# A daemon without mounted cgroups guesses their limits wrongly (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** The daemon has no `/sys/fs/cgroup`, as under `ip netns exec`. A job in the daemon's own cgroup overfills it, with no warning in status. A job in another cgroup, of 64 MiB, is killed within a second.

**Cause,** in 0.6.0. `is_out_of_sight` says no for the daemon's own cgroup, in which no limit is then found. `guess_room` gives any other run 64 MiB.

**Fix.** The daemon's own cgroup counts as hidden like any other that it cannot see. Only the machine's top cgroup is taken for unlimited.

**Cost.** Under such a daemon, runs in its own cgroup now get 64 MiB and no reservation, unless they have a `--limit`.

**Still open.** A hidden cgroup may have less than 64 MiB to spare, and no fix was built. No guess is safe. Refusing every run without a `--limit` would be, but would stop programs that work today.

**Tests.** `test_a_program_in_the_cgroup_of_a_daemon_that_has_none_mounted`, in `tests/faults/cache/test_cgroup_kills.py`. The expected failure there is `test_a_program_in_a_small_cgroup_that_the_daemon_cannot_see`.
