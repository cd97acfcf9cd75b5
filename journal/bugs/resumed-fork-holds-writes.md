# A resumed `fork` held other threads' writes during a repair

**Found** by the simulator. With one donor ailing, an access waited 1.19 simulated seconds. A model then showed it on real daemons, by killing a donor and the host daemon during a `fork`.
A write waited as long as the repair took, which was 1 to 2 s.

**Cause.** A fork whose snapshot was called off asks for a second one, and holds other threads' writes meanwhile. That snapshot waited until every extent had two copies again.

| Way | Result |
|---|---|
| Let the writes through | They would reach the child's snapshot |
| Let them through, and keep their pages from leaving | Not built. It ends with the overdraft, after 16 MiB |
| Give the child the copies that are up, and let it run | It could lose pages to one donor's death while the other is merely restarting |
| **The same, but the child waits for its own repair** | Kept |

**Fix.** If it waits for repair 150 ms after it began, the second snapshot makes do with one clone of each extent. The parent goes on once the child has adopted it. The child stays inside `fork` until it has all its copies.
If that is hopeless, or a page is lost meanwhile, it is killed with a message before it has run any of the program.

Our first version counted those 150 ms only from when the donor was found silent. A write then waited 0.27 simulated seconds, against a bound of 0.25 (seed 3000000005).

**Cost.** Parent and child are repaired separately, so those extents are copied twice. If the surviving donor loses its store during that wait, the child is killed, even if the first comes back within seconds.
The writes still wait for a new daemon's audit, and for moves if no donor of an extent has room for its clone. A program or daemon of 0.6.0 waits as before.

**Tests.** `test_other_threads_write_while_a_resumed_fork_waits_for_a_repair` in `tests/faults/calls/test_stalls_in_long_calls.py`, and `test_only_the_child_waits_for_the_repair_if_a_donor_dies_with_the_host_daemon` in `tests/faults/calls/test_stopped_forks.py`. The simulator's forks resume in this way too.
