# A fixed `mmap` gave other threads `SIGSEGV`

**Found** by a model that tested 0.4.0. A program mapped a growing file over itself, and a reader died.

**Cause.** An inaccessible mapping was put over the range first, to keep the daemon's pages out. The way back, from a file to far memory, had the same gap.

**Fix.** The old mapping stays until the kernel replaces it, and its faults are [held](../holds.md) meanwhile. Far memory that replaces a file is made and registered elsewhere, and then moved into place.
A mapping keeps its registration through `mremap` only with `UFFD_FEATURE_EVENT_REMAP`, which is now on.

**Cost.** Mapping far memory over a file waits for the daemon.

**Tests.** `OneStep.FilesAndFarMemoryReplaceEachOther` and `OneStep.FreshMemoryOverAFileIsPaged` in `tests/programs/behaviour`.
