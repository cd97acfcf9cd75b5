# Dirty pages that had become read-only never left

**Found** by a model that tested 0.4.0. Pages that were locked, or writable and executable, when a program made them read-only counted as pinned for good, until it was killed.

**Cause.** The kernel moves only writable pages, so `mprotect` writes dirty ones back first. Those that could not leave just then had no second chance.

**Fix.** The evictor can now take a dirty page from a read-only mapping. It write-protects the page, which stops `/proc/PID/mem`, makes sure [with `mbind`](held-pages.md) that no I/O holds it, copies it and drops it.
The program's threads mark such pages, and wait for the evictor before they give writing back. Pages that are not even readable are made read-only for one flush, at `mprotect` or `munlock`.

We rejected making the mapping writable for a moment, since a write barrier would miss a write; and reading through `/proc/self/mem`, which a process that has changed its user cannot always open.

**Cost.** One `mbind` test for each run of such pages, so `mprotect` still flushes first. A racing thread can read an inaccessible page during that one flush.

**Still open.** A page that I/O has pinned while it is made `PROT_NONE` stays until it is accessible again, or freed. `test_pages_that_were_pinned_when_they_became_inaccessible_leave` is expected to fail.

**Tests.** `Mprotect.CodeLeavesOnceItIsNotWritable`, `Mlock.PagesLeaveOnceUnlockedThoughNotWritable` and `IoUring.ReadOnlyBufferLeavesOnlyOnceItIsUnpinned` in `tests/programs/behaviour`.
