# A resumed `fork` holds other threads' writes during a repair (open)

**Found** by the simulator. With one donor ailing, an access waited 1.19 simulated seconds. A model then showed it on real daemons, by killing a donor and the host daemon during a `fork`.
A write waited as long as the repair took, which was 1 to 2 s.

**Cause.** A fork whose snapshot was called off asks for a second one, and holds other threads' writes meanwhile. That snapshot waits until every extent has two copies again.

**Not fixed.** Letting the writes through would put them into the child's snapshot, and skipping the repair would give the child pages with one copy.

**Test,** expected to fail: `test_other_threads_write_while_a_resumed_fork_waits_for_a_repair` in `tests/faults/calls/test_stalls_in_long_calls.py`.
