# An unchanged page in a pipe missed a later write (open for the library alone)

**Found by** a model, which tried a limit that the manual stated.

**How it showed.** A program gave `vmsplice` a page that it had only read since it was fetched. The page left the cache. The program then changed it, and the pipe's reader got the old contents, where Linux gives the new.
The program itself still read its latest write. Only one that counts on changing a buffer after sending it can tell.

**Cause.** Only changed pages are [tested for a holder](../held-pages.md#testing-always) before they leave. An unchanged one is dropped, and the pipe keeps the old frame.

**Fix.** In a run, `vmsplice` is diverted or trapped. It first makes dirty as many pages as the pipe has slots, and keeps them until the call ends. From then on the ordinary test finds the pipe.
So a page that is sent is written back once more, and nothing else pays. Under `--commit touch` that counts as a write.

A read-only page cannot be written, so it is replaced by a dirty copy of itself, once a flush has shown that nothing holds it yet. That takes three calls to the daemon for each page, under the mutex of memory calls.
Such a page then counts as pinned while it is in the pipe, like a writable one.

| Instead | Why not |
|---|---|
| Test every unchanged page | It puts an `mbind` into every eviction, and gives programs that only read [the stalls](low-priority-job-stalls-a-reserved-service.md) that it gives writers |
| Test them all, in a process that has ever called `vmsplice` | It needs the same diversion. A page that is moved for the test comes back without its protection, and a daemon of 0.6.1 that took the order over would go on calling it clean |
| The same for `MSG_ZEROCOPY` | Linux may copy such a send at any moment, so the earlier contents are a right answer there. Every send of every program would pass through the filter |

**What is left.**

- The library alone diverts no call and has no handler. Its filter could only refuse `vmsplice`, for all memory and for every program that it starts. A trap would kill those programs, which inherit the filter without a handler.
- A run that began under 0.6.1 keeps its filter, which lets an inline call pass.

**Tests.** `test_an_unchanged_page_in_a_pipe_takes_a_later_write_with_it` in `tests/programs/behaviour/test_held_pages.py`. 0.6.1 fails each case, and 0.7.0 the read-only one. The library's case, in `test_rare_holders.py` beside it, is expected to fail.
