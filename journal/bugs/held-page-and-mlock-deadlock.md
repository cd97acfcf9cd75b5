# `mlock` or `mprotect` of a page in a pipe could hang the program

**Found by:** A model, with a fuzzer. The test for `mlock` then showed it for `mprotect`.

**How it showed.** The test for held pages was on. A program locked pages that it had given to `vmsplice`, just as they were being evicted. Every thread that needed a frame stopped.

**Cause.** The evictor moves a page away, tests it, and moves it back if it is held. The kernel refuses that once the mapping is locked or protected. The evictor then waited for the holder, and the program, which had to drain the pipe, waited for the page.

**Fix.** Those calls wait until no page of their range may have to return, and none leaves during them: see `MappingChange`. Locking the staged page to match was considered, but does nothing for `mprotect`.

**Cost.** Such a call can wait for the moves of one order.

**Test.** `test_in_a_pipe_while_their_mapping_changes`, in `tests/programs/behaviour/test_held_pages.py`. Without the fix both cases hung within a second.
