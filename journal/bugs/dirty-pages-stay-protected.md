# Pages were called dirty but left write-protected, so the next daemon dropped them as clean

**Found by** a model that read 0.7.0, and shown by another. Repair leaves dirty pages out, since they will be written anyway. A new daemon goes by the kernel's protection. Two paths made the two disagree:

| Path | What it took | What was lost |
|---|---|---|
| A daemon took over while `mremap` held its destination, entered the pages there as dirty, and the call was then refused | A donor's repair, a second takeover, and the other donor's loss | Up to 2,034 of 2,048 pages, with status clean |
| Repair gave a page up while a worker was mapping it for a read. The worker kept it as the last copy | A takeover | That page |

**Fix.** Both now call `guard_dirty`, which sets the bit that forks already use for dirty pages that are protected. It lasts until the page has left, and earlier daemons honour it too.
A new daemon also guards each protected page whose `unprotected` bit is set. Every release sets that bit for whatever it calls dirty, so an upgrade saves the pages that 0.7.0 has left in this state, unless a second daemon of 0.7.0 has come between.

| Instead | Why not |
|---|---|
| Lift the protection | Other threads' writes would pass the process's hold, and the call can fail |
| Go by the `unprotected` bit alone | It is cleared when a page is chosen to leave, before the order is stored. `vmsplice` and spinning threads rely on that |

**Cost.** Such a process counts as a parent from then on, so its first write after each later takeover takes the partition's lock. The simulator checks its books at every step.

**Tests.** `DirtyButProtected.*` in `src/host/paging/partition/rebuild_test.cpp`. The simulator's programs now hold ranges in vain, and `tests/sim/page_books.cpp` requires that every dirty page is unprotected or guarded. Without the guard at a takeover, one of the first 500 seeds fails.
