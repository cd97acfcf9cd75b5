# An unchanged page in a pipe misses a later write (open)

**Found by** a model, which tried a limit that the manual stated.

**How it shows.** A program gives `vmsplice` a page that it has only read since it was fetched. The page leaves the cache. The program then changes it, and the pipe's reader gets the old contents, where Linux gives the new.
The program itself still reads its latest write. Only one that counts on changing a buffer after sending it can tell.

**Cause.** Only changed pages are [tested for a holder](../held-pages.md#testing-always) before they leave. An unchanged one is dropped, and the pipe keeps the old frame. By reading, `MSG_ZEROCOPY` is the same.

**Not tried.** Testing unchanged pages too would put an `mbind` into every eviction, and give programs that only read [the stalls](low-priority-job-stalls-a-reserved-service.md) that it gives writers.

**Test.** `test_an_unchanged_page_in_a_pipe_takes_a_later_write_with_it` in `tests/programs/behaviour/test_held_pages.py`, which is expected to fail. It did in 11 runs of 20, since the cache may keep the page.
