# Pinned pages went before a new service's

**Found by:** CI, when a service of 16 MiB kept only 12.6 beside a job that pinned more than the cache. A model traced it.

**How it showed.** Only if the job began to pin within half a second of the service's start. The test passed 28 of 28 on a loaded machine. With both started at once, 1 run of 4 fell to 11 MiB.

**Cause.** Pinned pages are put in the main queue for each new try at evicting them. A tick that fell in such a try counted them all as pages that may be used again. Those go before memory that has just been filled, and a pinner gives nothing back.

**Fix.** Pinned pages do not count as reused. They have their own claim, which ends at the fair share.

**What is no bug.** The service still dips by up to 2.4 MiB once the cache is full, when 512 pages are evicted to see whether it scans, and 64 as probes.

**Test.** `test_nor_do_its_pinned_pages_go_before_those_of_a_service_that_has_just_started`, in `tests/faults/cache/test_fence.py`.
