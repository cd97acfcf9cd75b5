# A lossy link stalled writes for seconds

A model found this, testing 0.4.0. With 5% of the packets to one donor lost, writes stalled for 1.1-3.3 s, and status named nobody.

**Cause.** A write is 44 datagrams at an MTU of 1500, and passed one time in ten. It was repeated at full size. A trial's message is 12, and one good lap cleared the donor.

**Fix and cost.** [Repeats are halved](short-queue-hangs-writes.md), and [real work judges a donor too](../real-work-judges-donors.md).

**Test.** `test_a_donor_that_passes_trials_and_loses_writes_is_gone_around_and_named[lossy]`.
