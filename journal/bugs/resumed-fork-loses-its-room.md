# `fork` returns a child that is then killed

**Found by** a model, in 0.6.0.

**How it shows.** The daemon is killed once the child exists, and a service on another host takes the room that is left. About 10 s after the restart, `fork` returns a child that has died of `SIGKILL`. 0.5.0 gave `ENOMEM`.

**Cause,** read from the code. The new daemon frees the first snapshot's room, and refuses the [second](../resumed-forks.md) as a new claim. `fork_once` returns the child's id all the same.

**Fix.** The daemon knows that this fork was granted, and lets its second snapshot use the room that is kept for repair. Once the first is freed, the donors hold what they held. If others take that room in between, the fleet is past its ceiling by the child's size, and status says so. On wholly full donors the child is still killed.

**Test.** `test_a_fork_gives_a_living_child_or_none_though_its_room_is_taken_while_the_daemon_is_down` in `tests/faults/calls/test_stalls_in_long_calls.py`.
