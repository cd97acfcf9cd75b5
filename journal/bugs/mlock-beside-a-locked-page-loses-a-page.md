# `mlock` beside a locked page lost a page

**Found by** a model that tested 0.7.0. 0.6.1 has it too.

**How it showed.** A program kept some unchanged pages locked, and locked others nearby while they were being evicted. Once in some thousand calls, a page then raised `SIGBUS` with every node up.

**Cause.** `MADV_DONTNEED` on a run of clean pages stops at a locked one, and does not say that it has dropped those before it. The evictor then asked again for each page, and took a refusal to mean that the page had stayed.
If one of the dropped pages had been locked in between, the daemon was told that it was still mapped, and poisoned it at the next touch.

**Fix.** No page becomes locked between the two questions. A lock now waits for the drops that have begun there, as it did for moves. A drop that finds a lock under way makes one call for each page, whose answer is exact.

| Instead | Why not |
|---|---|
| Look with `mincore`, or with `mbind` | A page in swap looks absent to both, and would be called gone while it is still there. Filters forbid `mincore` |
| Look at the page map | The evictor may have no `/proc`. The daemon has, but would read it under the partition's lock at every retry of every locked page |
| Drop a doubtful page with `MADV_DONTNEED_LOCKED` | A page that `mlock` had found in the cache would leave it |
| Report pages beside a lock as having stayed | They would count as pinned for 100 ms, with all of their run |

**Cost.** `mlock`, and an `mprotect` that takes writing away, wait for an order of drops that spans their pages. A program that still runs with an earlier library keeps the bug until it is restarted.

**Tests.** `PageRemoverTest.APageThatIsLockedAfterItsDropHasNotStayed` and `BesideALockThatHasBegunNoPageGoesUnreported`. Each locks the page at that very moment.
