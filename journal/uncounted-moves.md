# A page that the kernel moved and did not count

**Problem.** On 300 one-core machines, 2 of 14,400 healthy processes got `SIGBUS`. Each host had logged that a page which its table
held for mapped was not there. No program read a wrong value, because the daemon poisons such a page, but its contents were lost.

Only the evictor unmaps pages, so we looked for a way in which it could remove one and report that it had stayed. The kernel's
`move_pages()` has one, since the batching of 6.18: an attempt that must be repeated, as when compaction is migrating the page,
leaves its `EAGAIN` behind. The next attempt moves the page, sees the old error, tries the same page a third time, and ends in
`EEXIST`. We would take that for a refusal, and then empty the staging area that held the only copy. A patch on the kernel's
mailing list describes the same fault.

**Fix.** After `EEXIST` we ask `mincore` whether the source is still there, and count the page as moved if not. `EEXIST` alone would
nearly do, since the staging area is empty; but a debugger that reads it maps zeros there, and those must not pass for the page.

**Reproducing it.** We first could not make the kernel do it. On 6.18.44, 330,000 moves raced against page ageing and 470,000
against forced compaction were all counted, so the unit test acts the kernel's part. A later attempt on 6.18.44 left 786 of
151,000 moves uncounted, and none on 7.3.

`tests/scale/test_ageing.py` ages a writing program's pages from another process for 5 s. On 6.18.44 it failed on the build before the
fix, and passed on the fixed one. We could not repeat that failure: on today's build with only the guard taken out, it passed 24 runs
on one core and 2 on three, all on 6.18.44. So it is no sure detector.

Migration is the sure trigger: a move that meets a page in mid-migration must be repeated. `MovePages.CountsEveryPageThatLeavesWhileTheKernelMigratesThem` has a second thread call `mbind` without pause.
On Debian's 6.18.9, under QEMU, it failed 5 runs of 5 without the guard, each within 0.5 s, and passed 5 of 5 with it. On 7.3 it passes either way.

A second run of 300 hosts lost no page, but only 7 of them had 6.18.44, so that says little.

**Later.** Filters can forbid `mincore`, so the page is now [moved back](foreign-filters.md#without-mincore) instead. So is every other that stays, since [a whole batch can go uncounted](bugs/uncounted-batch-is-lost.md).

## A far page that is taken

A test once held that a move stops at a far page that is really taken. Telling that from an uncounted arrival took `mincore`, which [a filter may forbid](bugs/filtered-mincore-loses-a-page.md), so the behaviour went with the call.
No such page can be taken: `Mover` empties its destination under a hold, and the evictor moves a page back only to the place that it has just left, which the daemon leaves alone until the answer. For the staging area the test remains.
