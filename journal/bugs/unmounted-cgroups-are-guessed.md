# A daemon without mounted cgroups guesses their limits wrongly (open)

**Found by** a model, in 0.6.0.

**How it shows.** The daemon has no `/sys/fs/cgroup`, as under `ip netns exec`. A job in the daemon's own cgroup overfills it, with no warning in status. A job in another cgroup, of 64 MiB, is killed within a second.

**Cause,** read from the code and not confirmed. `is_out_of_sight` says no for the daemon's own cgroup, in which no limit is then found. `guess_room` gives any other run 64 MiB.

**Tests,** expected to fail:

- `test_a_program_in_the_cgroup_of_a_daemon_that_has_none_mounted` in `tests/faults/cache/test_cgroup_kills.py`
- `test_a_program_in_a_small_cgroup_that_the_daemon_cannot_see` in `tests/faults/cache/test_cgroup_kills.py`
