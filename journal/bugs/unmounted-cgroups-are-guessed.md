# A daemon without mounted cgroups guesses their limits wrongly (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** The daemon has no `/sys/fs/cgroup`, as under `ip netns exec`. A job in the daemon's own cgroup overfills it, with no warning in status. A job in another cgroup, of 64 MiB, is killed within a second.

**Cause,** in 0.6.0. `is_out_of_sight` says no for the daemon's own cgroup, in which no limit is then found. `guess_room` gives any other run 64 MiB.

**Fix.** The daemon's own cgroup counts as hidden like any other that it cannot see. Only the machine's top cgroup is taken for unlimited.

**Cost.** Under such a daemon, runs in its own cgroup now get 64 MiB and no reservation, unless they have a `--limit`.

**Second fix.** The daemon also reads a hidden cgroup through the program's own mounts, below `/proc/PID/root`, and keeps an account of it like any other. The guess stays as a second bound, since there may be cgroups above those.
Mounting the hierarchy privately was not built: a mount of version 2 from the machine's namespace resets that hierarchy's options for everybody.

**Still open.** If the program cannot see its cgroup either, or is in another user namespace, no guess is safe. Refusing every such run without a `--limit` would be, but would stop programs that work today.

**Tests,** in `tests/faults/cache/test_cgroup_kills.py`: `test_a_program_in_the_cgroup_of_a_daemon_that_has_none_mounted` and the two after it. The expected failure is `test_a_program_in_a_small_cgroup_that_it_cannot_see_either`.

Another model showed that reading through the program's mounts also fails if the daemon has a cgroup namespace of its own, as in an ordinary container, or if the program's first thread has ended. `test_a_program_in_a_small_cgroup_outside_the_daemons_namespace` shows the first, and is expected to fail.
