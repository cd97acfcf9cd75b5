# A refused allocation filled `state-dir`

**Found by:** A model, testing 0.4.0.

**How it showed.** One refused request for 20 GiB filled a `state-dir` of 64 MiB, and other users were refused.

**Cause.** The page table was backed before the donors were asked, and never given back. Nor was that of freed memory.

**Fix.** Both punch a hole in the record's file. `MADV_REMOVE` would have needed no descriptor, but Linux refuses it on the daemon's locked mappings. So the daemon keeps one more descriptor for each process, and a release costs one more system call.

**Test.** `test_memory_that_a_program_does_not_have_keeps_no_page_table`, in `tests/faults/hosts/test_shortages.py`.
