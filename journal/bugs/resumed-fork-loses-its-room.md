# `fork` returns a child that is then killed (open)

**Found by** a model, in 0.6.0.

**How it shows.** The daemon is killed once the child exists, and a service on another host takes the room that is left. About 10 s after the restart, `fork` returns a child that has died of `SIGKILL`. 0.5.0 gave `ENOMEM`.

**Cause,** read from the code and not confirmed. The new daemon frees the first snapshot's room, and refuses the [second](../resumed-forks.md) as a new claim. `fork_once` returns the child's id all the same.

**Test,** expected to fail: `test_a_fork_gives_a_living_child_or_none_though_its_room_is_taken_while_the_daemon_is_down` in `tests/faults/calls/test_stalls_in_long_calls.py`.
