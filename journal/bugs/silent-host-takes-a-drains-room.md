# A host that does not answer a drain can take the room for repair

Found by a model, by reading.

**How it shows.** A host is cut off from a donor, and paused while that donor's drain is accepted. It then grants memory that it would have refused, had it heard of the drain.

**Cause.** Hosts learn of a drain only from the draining donor, and [`drain` waits](allocation-as-a-drain-begins.md) only for those that answer.

**Fix.** Donors [pass the news on](../fleet-table.md), and put off the grants of a host that has not heard it. `drain` waits until they know, and counts a silent host's memory by its copies.
Refusing a drain while any host is silent was not tried: one dead host would block every drain.

**Test.** `test_nor_are_they_if_the_host_does_not_answer_the_drain` in `tests/faults/repair/test_room_for_repair.py`.
