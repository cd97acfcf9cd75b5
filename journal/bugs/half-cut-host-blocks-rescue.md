# A host that reached one donor prevented rescue by all

**Found** by a model, testing 0.4.0. A host was cut off from three of four donors. Two of those rebooted, 45 s apart, and pages were lost. Cut off from all four, it lost nothing.

**Cause.** The one donor that heard the host made the others stand back. But the host names only sources that it reaches, so it could only put empty copies on that donor.

**Fix.** That donor now vouches for the host only while it [shows progress](../rescue-by-progress.md). The others also fill the host's empty copies.

**Test.** `test_a_host_that_is_heard_but_cannot_repair[half cut off]` in `tests/faults/repair/test_rescue.py`.
