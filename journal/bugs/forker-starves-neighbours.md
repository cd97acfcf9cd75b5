# A neighbour that kept forking left new programs no cache

**Found by:** A model, testing 0.4.0.

**How it showed.** A server with 100 MiB forked up to 20 idle children a second, on a cache of 256. A newcomer kept 0.15 of its 20 MiB, and hit 1%.

**Cause.** After 100 ms each child's inherited pages were charged to the free pool, which then stayed far below zero.

**Fix.** They are the child's [debt](../debts.md). The newcomer has its 20 MiB, and hits 99.8%.

**Test.** `test_a_neighbour_that_keeps_forking_leaves_a_newcomer_its_share`, in `tests/faults/cache/test_fence.py`.
