# A filter that refused `mincore` lost a page

**Found by** a model, testing 0.5.0 under the manual's unit with `SystemCallErrorNumber=EPERM`. A tracer acted the part of Linux 6.18, which can [leave a move uncounted](../uncounted-moves.md).

**Cause.** The evictor asked `mincore` whether the page had left, and took the error for a no. It then emptied the staging area, which held the only copy. The program got `SIGBUS`.

**Fix.** The page is [moved back](../foreign-filters.md#without-mincore), and nothing is asked.

**Tests.** `PageRemoverTest.BringsBackAPageThatHasReachedTheStagingAreaUncounted` and its neighbours, and `test_manuals_filters.py`.
