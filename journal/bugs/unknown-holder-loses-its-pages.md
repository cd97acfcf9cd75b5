# A holder that showed no sign was parted from its pages

**Found by:** A model, by reading the kernel's source.

**How it showed.** The kernel held a page by a plain reference, and the page was evicted. From then on the holder and the program had different pages, so a read into it would be lost in silence.

**Cause.** `UFFDIO_MOVE` refuses pinned pages only. The test for other references ran only where a sign said that there might be some.

**Fix.** We first skipped the test only where all the kernel's code was accounted for. That still missed a later kernel's holders, and a page that was changed after `vmsplice`. Now [every batch is tested](../held-pages.md#testing-always), and that page has the cost.

**Test.** `test_under_a_driver_that_farfence_does_not_know`, where a pipe stands for the driver.
