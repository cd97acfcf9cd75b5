# The evictor ignored a failed wait for debuggers' writes

**Found by:** A model, reading the code. No loss was ever seen.

**Cause.** After its moves the evictor makes an `madvise` call that [waits for writes to `/proc/PID/mem`](../held-pages.md). If a filter of the program's refused that call, such a write could be lost.

**Fix.** The pages were then tested with `mbind`, which finds any that the kernel holds. Now they [always are](../held-pages.md#testing-always), and the wait is gone.

**Test.** `PageRemoverTest.KeepsAPageThatTheKernelHoldsUntilItLetsGo`, where a pipe stands for the write.
