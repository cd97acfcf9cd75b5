# Dead flows hung reads and repairs

**Found** by a model, testing 0.6.0. Half of the flows were dropped by a hash of their ports, as by a dead member of a bond. A service's read waited until the fault ended, though its donors were up. Between two donors, a third of the memory still had one copy after ten minutes.

**Cause.** A socket [changed its port number](one-bad-flow-hangs-writes.md) only for bulk traffic, and only if the listener answered something else. Reads are not bulk, and a donor's one socket has nothing else.

**Fix.** One rule for every class and for handshakes: a flow that goes unanswered moves to a socket of its own, and then to another, at gaps that grow by a quarter. Other flows stay where they are, so no sign of life is needed.
The first socket stays open, so a slow listener's answers still arrive, and bring the flow back.
At first a handshake's answers did not. Another model showed that status then called every node down over a round trip of 320 ms.
It also showed that a flow never came back behind a firewall that passed no new ones. So every third try now takes the first socket.

**Rejected,** on paper. Changing the shared socket's number for any class, with no sign of life. One dead donor would then keep costing the answers of all others. And with 40 donors and half the flows dead, no number suits them all.

**Cost.** A descriptor for each port, and one for each detour. A host that is cut off wants a detour for every flow, so they are bounded, and flows then take turns. While a port has a detour, as it does when it keeps calling a dead donor, each empty receive takes a second system call.

**Tests.** `test_reads_find_another_flow_to_donors_that_answer_heartbeats` and `test_a_repair_finds_another_flow_between_donors_that_do_not_hear_each_other` in `tests/faults/network/test_bad_paths.py`, and `src/net/flows_test.cpp`.
