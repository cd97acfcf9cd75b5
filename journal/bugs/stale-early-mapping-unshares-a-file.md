# `mremap` took a shared file for early memory, and its writes were lost

**Found by** a model that tested the fixes of 0.6.0, which did not have this bug.

**How it showed.** Threads unmapped pieces of a mapping that the process had made while small. A shared file was later mapped at one of those addresses, and grown. It came back as a private, far copy, in about half of 500 rounds.

**Cause.** Each call looks through the list of early mappings without a lock. While another thread split an entry, the look could miss both halves, so the entry outlived its memory. A raw `munmap`, or `shmat` over it, leaves such an entry too.

**Fix.** A look that overlaps an edit now takes the lock. And before a mapping is copied, the kernel is asked whether it is private and anonymous: only such memory takes `MADV_WIPEONFORK`.

**Cost.** An errand and two system calls for each early mapping that grows.

**Tests.** `Small.AFileStaysSharedWhereThreadsUnmappedPiecesAtOnce`, which needs threads that really run at once, and `Small.SoDoesASegmentThatHasReplacedAnEarlyMapping`.
