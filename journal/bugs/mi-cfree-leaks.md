# mimalloc 2.0's `mi_cfree` leaks every far block (open)

**Found by** a model, in 0.6.0.

**How it shows.** [20,000 rounds](../check-0.6-programs.md) of allocating and `mi_cfree` used 20,000 blocks, against 35 natively.

**Cause,** confirmed natively. That version's `mi_is_in_heap_region` disowns blocks at high addresses, which is where far memory lies.

**Not fixed.** We tried two replacements of `mi_cfree`, each preloaded into a run. The figures are the blocks that 2,000 rounds used.

| `mi_cfree` also frees a block | Freed by its own thread | By another | What else |
|---|--:|--:|---|
| Natively | 36 | 18 | 0.05 µs a call, beside 256 MB of other blocks |
| Never, as now | 2,000 | 2,000 | |
| If `mi_check_owned` knows it | 36 | 2,000 | 6.4 µs a call, since it walks the heap |
| If its address is far | 36 | 18 | `SIGSEGV` for a pointer that is not mimalloc's, which is what the function is for |

Either would also bind a name that a program may define, and miss a mimalloc that is linked statically. [Low addresses](mimalloc-disowns-its-blocks.md) are not to be had.

**Test,** expected to fail: `test_the_checked_free_of_mimalloc_2_0_frees` in `tests/faults/calls/test_uncommon_habits.py`.
