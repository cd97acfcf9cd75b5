# mimalloc 2.0's `mi_cfree` leaks every far block (open)

**Found by** a model, in 0.6.0.

**How it shows.** [20,000 rounds](../check-0.6-programs.md) of allocating and `mi_cfree` used 20,000 blocks, against 35 natively.

**Cause,** confirmed natively. That version's `mi_is_in_heap_region` disowns blocks at high addresses, which is where far memory lies.

**Test,** expected to fail: `test_the_checked_free_of_mimalloc_2_0_frees` in `tests/faults/calls/test_uncommon_habits.py`.
