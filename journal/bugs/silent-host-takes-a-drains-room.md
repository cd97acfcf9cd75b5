# A host that does not answer a drain can take the room for repair

**Open.** Found by a model, by reading.

**How it shows.** A host is cut off from a donor, and paused while that donor's drain is accepted. It then grants memory that it would have refused, had it heard of the drain.

**Cause.** Hosts learn of a drain only from the draining donor, and [`drain` waits](allocation-as-a-drain-begins.md) only for those that answer.

**Not tried.** `drain` could refuse while any host is silent, but one dead host would then block every drain. Other donors could pass the news on, which changes the protocol.

**Test.** `test_nor_are_they_if_the_host_does_not_answer_the_drain` in `tests/faults/repair/test_room_for_repair.py` is expected to fail.
