# An empty rescue counted as a copy for ever

**Found** by a model, testing 0.4.0. While a host was away, a donor that restarted every 8 s took rescues and never filled them. The others counted on them, and a second loss destroyed pages.

**Cause.** A donor took rescues at once, but filled them only after 10 s of running. And any rescue in another failure domain counted, whatever it held.

**Fix.** A taker pulls as soon as it is offered pages, and a copy counts only for the pages that it has. After 4 s without progress the holder tries another taker, which also covers one that is out of memory or cannot pull.
A donor frees its rescues that stay empty. One that has just started takes the others' word that a host has stalled, so it also offers its own pages. [The design](../rescue-by-progress.md) has the cost.

**Tests.** `test_a_donor_that_keeps_restarting_holds_up_no_rescue` in `tests/faults/repair/test_rescue.py`, and `RescueTest.ATakerThatCannotPullIsReplaced`.
