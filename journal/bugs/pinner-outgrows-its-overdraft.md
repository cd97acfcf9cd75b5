# A pinning neighbour took the whole cache, and lived

**Found by:** A model, testing 0.4.0.

**How it showed.** A job with 270 MiB that could not leave held all of it, on a cache of 256. A service kept 0.1 of its 50 MiB.

**Cause.** Neighbours made up for the overdraft. They then claimed less, the job's target rose, its overdraft was forgiven, and it drew again.

**Fix.** An overdraft of a full cache is the run's [debt](../debts.md), and none is forgiven within a second of asking for more. The job is killed, and the service keeps 100% hits.

**Cost.** The cache can stay overfilled by one overdraft, which is an eighth of its unreserved part.

**Test.** `test_a_neighbour_that_pins_more_than_the_cache_is_stopped_at_no_cost_to_a_service`, in `tests/faults/cache/test_fence.py`.
