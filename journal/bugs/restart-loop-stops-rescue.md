# A host daemon that kept failing prevented rescue

**Found** by a model, testing 0.4.0. A daemon failed at every start, and was retried every 100 ms. A dead donor's pages stayed single, and a second loss 30 s later destroyed them.
A running daemon whose bulk traffic was blocked did the same, as did one that was killed every 2 s.

**Cause.** Every start sent heartbeats, and any heartbeat made all donors stand back.

**Fix.** A heartbeat counts the host's unsafe extents, and donors stand back only while that is zero or reaches new lows. A daemon that is still restoring gives no count.
[The design](../rescue-by-progress.md) has the cost.

**Tests.** `test_a_host_that_is_heard_but_cannot_repair` in `tests/faults/repair/test_rescue.py`, with `fails to start`, `crashes` and `firewalled`, and `HostProgressTest`.
