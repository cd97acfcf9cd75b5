# `fork` returns a child that is then killed

**Found by** a model, in 0.6.0.

**How it shows.** The daemon is killed once the child exists, and a service on another host takes the room that is left. About 10 s after the restart, `fork` returns a child that has died of `SIGKILL`. 0.5.0 gave `ENOMEM`.

**Cause,** read from the code. The new daemon frees the first snapshot's room, and refuses the [second](../resumed-forks.md) as a new claim. `fork_once` returns the child's id all the same.

**Fix.** The new daemon keeps the first snapshot's clones until the fork has its second, or for 5 s if the process is stopped. The second may meanwhile use the room that is kept for repair, so the donors end up holding what they held. If even that room is too small, the clones are freed, and the fork asks again as a service. Its child is then still killed if others take the room first.

The first fix freed the clones at once. Another model showed that a neighbour then took their room, and the fleet stayed too full for a repair.

**Test.** `test_a_fork_gives_a_living_child_or_none_though_its_room_is_taken_while_the_daemon_is_down` and `test_a_resumed_fork_leaves_the_room_for_repair` in `tests/faults/calls/test_stalls_in_long_calls.py`.
