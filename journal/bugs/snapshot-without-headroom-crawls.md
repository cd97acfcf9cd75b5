# A snapshot without `--headroom` is very slow (open)

**Found by** a model, in 0.6.0.

**How it shows.** Redis's `BGSAVE` took 7.8 times as long as natively, and [one was unfinished after 50 s](../new-user-trial.md).

**Cause,** known from [the design](../headroom.md). The child has only unreserved cache, and must fetch most of the heap.

We found no case that does not end. A child with 6 MiB of cache read 15,000 random pages of 56 MiB in 1.7 to 8.6 s, in three tries on busy cores, while its parent kept writing.

**Test,** expected to fail: `test_a_snapshot_without_headroom_ends_and_reads_its_heap_from_the_cache` in `tests/faults/calls/test_stalls_in_long_calls.py`. It counts fetches, and fails outright if the child does not end.
