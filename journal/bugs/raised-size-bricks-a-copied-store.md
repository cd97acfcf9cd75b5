# A failed start with a larger size kept a copied store down

**Found** by a model, testing [the fix for other stores](raised-size-bricks-donor.md). The store had been copied with `cp`, and its tmpfs had 540 KiB free. A start with a larger `size` failed, and then so did one with the old size.

**Cause.** The check took the tables to have memory if the file had that much. In a sparse copy, 512 KiB of them are holes. So it passed, and the file was made longer.

**Fix.** The check looks at each page of the tables.

**Test.** `test_so_it_does_a_sparse_copy_whose_own_tables_only_just_fit` in `tests/faults/stores/test_full_tmpfs.py`.
