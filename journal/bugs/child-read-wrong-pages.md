# A forked child read wrong pages

**Found by:** A model, in one of 13 recorded runs under faults. No release has the bug, which came with [the turns of a child's pages](busy-child-never-gives-up-inheritance.md).

**How it showed.** One child of a program that takes snapshots read five bad pages: one of zeros, one stale, two wrong and one torn. That record was deleted.
With a fork every 30 ms, and donors that restart, swap addresses and lose stores, three of five runs had bad reads. In the one that was traced, a child wrote a page, and 130 ms later read a version that was five seconds old.
In another, the child then waited for a page until the run ended, 40 s later. That was not traced.

**Cause.** In search of a shared page, eviction passes over the child's own pages, and afterwards puts them back in the replacement queue. The same search could meanwhile take one of them, as a neighbour or as a copy.
So a page in the outbox was in the queue too. Chosen again, it was dropped as if clean, and the next read fetched the version before. A short stall of write-backs is enough, since the search then goes through the whole queue.

With only a check added, both hosts chose an unmapped page within 25 s, with faults and without. A page that is twice in the outbox could give the other kinds of bad page, but no page of zeros or torn page was seen again.

**Fix.** Only pages that are still queued are put back. The daemon now aborts rather than order out a page that is not mapped.

Ten such runs with the fix, of 4,751 forks, gave no bad read, hang or abort.

**Wrong guesses.** The checker was suspected of confusing reused pids. It keys on random ids, and the recorder itself detects torn pages. The write protection and the snapshot were read in vain.

**Test.** `SheddingChild.HasNoPageOrderedOutTwice`, in `src/host/paging/fetching/faults_test.cpp`. Three short tests on real daemons were tried, but none met the moment without the fix, so none was kept.
