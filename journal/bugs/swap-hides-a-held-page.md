# With swap, a direct read from NFS delivered nothing (open for one race)

**Found by** a model that tested 0.6.0. The read reported success, and its buffer kept the old contents.

**Cause.** Reclaim cannot free a page that a read holds, but it has unmapped the page by then. [Our test](../held-pages.md) passes over such an entry, and said that nothing was held. A read-only page, which leaves by a copy, lost its read in the same way.

**Fix.** The evictor reads every page before the test, which maps it again. It reads them once more afterwards, and if that takes any fault, they count as held.

| Instead | Why not |
|---|---|
| Count every swapped page as held | None would ever leave, and its program would be killed for pinning |
| `mincore` | It shows a page in the swap cache as present, and filters forbid it |
| The page map | It needs `/proc` |

**Cost.** Two reads of each tested page, and read-only pages are copied twice. The evictor needs `getrusage`, which it tries at the start.

**What is left.** The count misses a page that is unmapped and mapped again by others, all within the test's millisecond. That takes reclaim of a page that was just read, and then `swapoff`, a debugger, or a thread that reads a read-only buffer in mid-read.
A later model reproduced that on Linux 6.12 with real swap, by calling the test with those two steps staged around it. It has not been seen in a running program. A fix needs proof that the page was migrated, and none was found:

| Proof | Why not |
|---|---|
| A changed frame number | Only the daemon may read those. It would take a second order, and a second migration, for every changed page |
| The faults of all the process's threads | A busy process always has some, so nothing would leave. `swapoff` takes none |
| Lock the pages during the test | The lock counts against the program's `RLIMIT_MEMLOCK`, and a locked page cannot be moved back |
| Collapse them into a huge page | That is proof, and is used where it can be. It needs 512 pages and huge pages |

**Tests.** `test_direct_reads_from_nfs_arrive_in_pages_that_were_on_their_way_to_swap`, on Linux 6.12, where 0.6.0 lost both reads. `PageRemoverTest.APageThatIsUnmappedDuringTheTestCountsAsHeld`.
`test_a_held_page_that_is_swapped_out_and_in_during_the_test`, in `test_rare_holders.py`, is expected to fail.
