# Hints at freed pages got a program killed

**Found** by a model that tested 0.4.0. It had so many holes that they got guard marks.

**Cause.** The daemon tried to map zeros there, took the kernel's `EEXIST` for a dirty page, and could never evict it.

**Fix.** A hint or a nudge at an empty page is ignored unless the page is marked writable.

**Cost.** A hint at a read-only page that was never written now spins for its 200 µs in vain, and the access then faults.

**Test.** `test_hints[AtFreedPagesTakeNoFrames]` in `tests/programs/behaviour`.
