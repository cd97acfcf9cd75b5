# Pages of a write-only mapping never left

**Found** by a model that tested 0.4.0. A program that mapped memory with `PROT_WRITE` alone was killed for pinned pages.

**Cause.** `UFFDIO_MOVE` demands the same protection at both ends, and the staging area is readable.

**Fix.** Far pages that are writable get `PROT_READ` too, as the processor gives them anyway. It costs nothing, but `/proc/PID/maps` shows it.

**Test.** `WriteOnlyMapping.IsPaged` in `tests/programs/behaviour`.
