# After a restart, a child that forks kept what it shared with its parent

**Found by** a model, which tried to break [a child's unseen copies](../first-writes-without-a-trip.md#a-childs-copies).

**How it shows.** A child of `fork` writes a few of its pages, the host daemon restarts, and the child forks in turn. The changed pages that it still shares with its own parent then stay in memory, beyond its quota and `--limit`: 1,512 of 1,536 stayed, where 61 do without the restart.
They leave once either writes them, or the parent ends. Nothing is lost. The same happens if the restart comes after that fork, as [was known](../held-pages-after-fork.md).

**Cause.** A page that was dirty at a fork may leave only once it has migrated, which a shared one cannot. Pages that the child has never written are excused, but only the daemon's memory says which those are once their protection is lifted.

**Why not ask the page map.** A page that is shared and unprotected may also be one that the child has written, given to a direct read, and then shared with a child of its own. To excuse that would lose the read.

**Fix.** A child has the pages that stay looked for in older processes, as `mremap` does. A page that an older process maps at the same place was never written by this one, so nothing holds it for a write, and it may leave.
That needs no memory of any daemon's. What a search finds is dropped if the child has forked since it began.

**Also weighed.** A new daemon could take every page of a child that has never forked for one that may be unwritten. That is two lines, but misses a child that forks both before and after the restart.

**Cost.** A search reads one file of each of the machine's processes, on a thread of its own. It covers 64 MiB, and one child has four a second at most, only while new pages stay.

**Tests.** `test_so_does_one_that_forks_after_a_restart`, in `tests/faults/cache/test_inherited_pages.py`, showed the bug in 20 runs of 20 on a calm machine, and in 2 of 4 on a busy one. `PagesOfAChildThatHasForked` is in `src/host/paging/evicting/eviction_test.cpp`.

An earlier test never showed it. Its child slept first, and had by then given up all that it had inherited.
