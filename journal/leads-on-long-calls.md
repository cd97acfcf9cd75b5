# Four suspected stalls in calls and eviction

A model tried these on four cores of a machine with a load of about 100. None was changed.

| Suspicion | Trial | Result |
|---|---|---|
| Other threads' allocations wait in a `fork` until a dead donor is found silent | A donor is paused on a quiet host, just before a `fork` | They waited 260 to 345 ms in three tries, which is within the second that an allocation may take |
| A `fork` starves while faults keep coming | 30 forks beside nine threads that thrash, over 1 Gbit/s | The longest took 0.32 s. Repeated failures of donors were not tried. By design, a `fork` waits until every extent has two copies |
| `Eviction::retry_unwritable` walks every dirty page under the lock | 6 GiB are dirty, and one of two donors is dead | A reader's longest access was 56 ms in two runs, with the machine's noise. In proportion that is 0.6 s at most for a cache of 64 GiB. We did not confirm that every page was on the list. A list for each extent would cure it |
| `PageRemover::return_held` can wait without bound | A page gets over 1,024 holders as it leaves | [It does](bugs/page-in-a-thousand-pipes-hangs.md). To give up would lose a write |
