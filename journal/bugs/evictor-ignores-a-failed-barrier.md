# The evictor ignored a failed wait for debuggers' writes

**Found by:** A model, reading the code. No loss was ever seen.

**Cause.** After its moves the evictor makes an `madvise` call that [waits for writes to `/proc/PID/mem`](../held-pages.md). If a filter of the program's refused that call, such a write could be lost.

**Fix.** The pages are then tested with `mbind`, which finds any that the kernel holds.

**Test.** `PageRemoverTest.TestsThePagesIfItCannotWaitForADebuggersWrite`, where a pipe stands for the write.
