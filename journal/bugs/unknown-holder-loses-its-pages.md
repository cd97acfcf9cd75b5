# A holder that showed no sign was parted from its pages

**Found by:** A model, by reading the kernel's source.

**How it showed.** The kernel held a page by a plain reference, and the page was evicted. From then on the holder and the program had different pages, so a read into it would be lost in silence.

**Cause.** `UFFDIO_MOVE` refuses pinned pages only. The test for other references ran only where a sign said that there might be some.

**Fix.** The test is [skipped only where the kernel's code is accounted for](../held-pages.md#from-known-harm-to-known-safety). That search found three holders in Linux itself that had no sign.

**Limits.** Nothing shows a holder that a later or patched kernel adds to its own source. Only testing always would cover it, at about half the speed of rewriting for everybody.
A holder that only reads, such as a pipe after `vmsplice`, loses nothing. It misses a later change to the page, as it does in Linux once `fork` has made the program copy that page.

**Tests.** `test_under_a_driver_that_farfence_does_not_know`, where a pipe stands for the driver and the kernel's note of it is imitated, and `KernelHeldPagesTest.*`.
Its forerunner had no such note. That is the first limit above, so it would still fail. It was an expected failure that was also allowed to pass, and so held nothing.
