# `mprotect` beside writers got a program killed

**Found** by a model that tested 0.4.0. A program with a write barrier was killed for pinned pages, and had none.

**Cause.** A write between the flush and the `mprotect` made a page dirty again, and a dirty page could not leave a read-only mapping.

**Fix.** Writes are [held](../holds.md) until the protection has changed. A page that was being fetched for a write is mapped clean if writing has gone meanwhile. What still slips through [can now leave](read-only-dirty-pages-killed.md).

**Cost.** Writers wait for the flush.

**Test.** `WriteBarrier.PagesThatWereBeingWrittenStillLeave` in `tests/programs/behaviour`.
