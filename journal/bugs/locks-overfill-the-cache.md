# A run whose locks fitted its quota overfilled the cache

**Found by:** `test_against_a_neighbour_that_would_hold_down_more_than_the_cache[lock]`, which failed in 2 runs of 20 on a loaded machine.

**How it showed.** The cache of 64 MiB held up to 1 MiB more.

**Cause.** By reading: a fault that has waited 50 ms while eviction meets only pinned pages may overdraw beyond the cache. On a loaded machine a pass over 15 MiB of locked pages takes that long, though other pages could leave.

**Fix.** The ledger now knows a process's locks. If nothing else is stuck, and it has a working minimum beside them, it overdraws only free frames.

**Test.** `LocksThatHaveFramesNeverOverfillTheCache`, in `tests/cache_sim/ledger_test.cpp`.
