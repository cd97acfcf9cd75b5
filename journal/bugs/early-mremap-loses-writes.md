# `mremap` of a small process's mapping lost a read, or another thread's write

**Found by** a model that tested 0.6.0.

**How it showed.** A buffer that was mapped before the process became paged grew while io_uring was reading into it. The read reported success, and the buffer kept its old bytes.

**Cause.** Such a mapping was copied to far memory and unmapped, with no look for pins and nothing to stop other threads.

**Fix.** A mapping with a held page gives `EBUSY`, as far memory does. Otherwise the kernel first moves it to an address that no thread knows, so a write either comes along or faults, as in Linux.
It is tested again there, and copied. If a read has taken hold just between the two tests, the pages themselves become the start of the new mapping, and stay local. No test reaches that branch, and a later `mremap` of the whole gives `EFAULT`.

To let the kernel grow it would need no test, but a buffer that grows by `realloc` would then be local at any size.
Our first version made the test on the caller's thread. Another model showed that this killed a program whose own filter forbids `mbind`, so the evictor makes it.

**Cost.** Two tests by `mbind`, once for each such mapping. One that is in a pipe by `vmsplice` cannot grow until that is read.

**Test.** `Small.APinnedMappingGrowsOnlyOnceItIsLetGo`, `Small.AMappingThatGrowsKeepsAnotherThreadsLastWrite` and `Small.SoItDoesUnderAFilterThatKillsForMbind`, in `tests/programs/behaviour/early_test.cpp`.
