# Dirty pages that had become read-only never left

**Found** by a model that tested 0.4.0. Pages that were locked, or writable and executable, when a program made them read-only counted as pinned for good, until it was killed.

**Cause.** The kernel moves only writable pages, so `mprotect` writes dirty ones back first. Those that could not leave just then had no second chance.

**Fix.** The evictor can now take a dirty page from a read-only mapping. It write-protects the page, which stops `/proc/PID/mem`, makes sure [with `mbind`](../held-pages.md) that no I/O holds it, copies it and drops it.
The program's threads mark such pages, and wait for the evictor before they give writing back. Pages that are not even readable are made read-only for one flush, at `mprotect` or `munlock`.

We rejected making the mapping writable for a moment, since a write barrier would miss a write; and reading through `/proc/self/mem`, which a process that has changed its user cannot always open.

**Cost.** One `mbind` test for each run of such pages, so `mprotect` still flushes first. A racing thread can read an inaccessible page during that one flush.

**Pages that were pinned as they became `PROT_NONE`** missed that flush, and at first stayed for good. They are now marked too, and the evictor reads them through its `/proc/PID/mem`, which it opens as it starts.
That costs a descriptor, and a system call for each read-only page that it copies. They still stay in a process that cannot open that file, such as a child forked after `setuid`, or on a kernel that does not let it override protection.

**Tests.** `Mprotect.CodeLeavesOnceItIsNotWritable`, `Mlock.PagesLeaveOnceUnlockedThoughNotWritable`, `Unpinned.InaccessiblePagesLeave` and `IoUring.ReadOnlyBufferLeavesOnlyOnceItIsUnpinned` in `tests/programs/behaviour`.
