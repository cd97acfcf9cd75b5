# Nobody repaired for a host that could send but not receive

**Found** by a model, testing 0.4.0. With a host's incoming packets dropped, a lost donor's pages stayed single, and a second loss eleven minutes later destroyed them.

**Cause.** Donors heard its heartbeats and stood back. The host heard no donor, and ordered nothing.

**Fix.** Such a host counts all its extents as unsafe, and the count never falls, so [donors take over](../rescue-by-progress.md) after 10 s.

**Test.** `test_a_host_that_is_heard_but_cannot_repair[deaf]` in `tests/faults/repair/test_rescue.py`.
