# A reservation that nearly fills a small cgroup gets its service killed

**Found by** a model, in 0.6.0, and again after [the cgroups' accounts](../cgroup-account.md) were built.

**How it showed.** A service reserves 53 MiB in a cgroup of 64, and takes 8 of local memory before it attaches. It should be paged as if it had no reservation. On busy cores it was killed in 5 of 42 runs.

**Cause,** from a log of each look at the cgroup. There were two.

1. Local memory was reckoned as what the cgroup holds less the pages held. But those include zeros that have yet to be mapped, so 8 MiB seemed to be 3.6, and the reservation was granted again.
2. When it was dropped once more, its room counted as free although its pages were still there. The outbox grew from 2 MiB to 8, which the cgroup did not have.

**Fix.** Pages that are on their way count as absent for granting a reservation, and as present for keeping one. Beyond their quarter of the margin, outboxes grow only into memory that is free.

The first version counted empty frames twice, so a parent that wrote after `fork` waited for ever. `WhatIsPromisedCountsOnce` guards that.

**Tests.** `test_a_reservation_that_does_not_fit_beside_the_first_local_memory` in `tests/faults/cache/test_cgroup_kills.py`. `PagesOnTheirWayHideNoLocalMemory` and `AnOutboxDoesNotGrowIntoAReservationThatHasYetToLeave` have the sums.
