# After a restart, a child that forks keeps what it shares with its parent (open)

**Found by** a model, which tried to break [a child's unseen copies](../first-writes-without-a-trip.md#a-childs-copies).

**How it shows.** A child of `fork` writes a few of its pages, the host daemon restarts, and the child forks in turn. The changed pages that it still shares with its own parent then stay in memory, beyond its quota and `--limit`: 1,512 of 1,536 stayed, where 61 do without the restart.
They leave once either writes them, or the parent ends. Nothing is lost. The same happens if the restart comes after that fork, as [was known](../held-pages-after-fork.md).

**Cause.** A page that was dirty at a fork may leave only once it has migrated, which a shared one cannot. Pages that the child has never written are excused, but only the daemon's memory says which those are once their protection is lifted.

**Why not ask the page map.** A page that is shared and unprotected may also be one that the child has written, given to a direct read, and then shared with a child of its own. To excuse that would lose the read.

**Test.** `test_so_does_one_that_forks_after_a_restart`, in `tests/faults/cache/test_inherited_pages.py`. It showed the bug in 20 runs of 20, mostly with 30 of 32 MiB left under a limit of 4. Without the restart, all 20 came down to that limit.

An earlier test never showed it. Its child slept first, and had by then given up all that it had inherited.
