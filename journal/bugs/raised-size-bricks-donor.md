# A failed start with a larger size kept a donor down

**Found by:** A model.

**How it showed.** A donor's `size` was raised on a full tmpfs. `--check-config` passed, the start failed, and so did a start with the old size.

**Cause.** The check counted the memory of the store's pages as room for new tables. The file was then made longer, and every later start wanted tables for that length.

**Fix.** The check counts only the tables that exist, so it refuses before the file is changed.

**Test.** `test_a_size_whose_tables_do_not_fit_leaves_the_store_as_it_was` in `tests/faults/stores/test_full_tmpfs.py`.
