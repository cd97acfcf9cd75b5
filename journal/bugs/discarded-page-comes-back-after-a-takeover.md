# A discarded page came back with its old contents after a takeover

**Found by** models that tested 0.7.0. `madvise(MADV_DONTNEED)` returned, and the same thread then read the donors' old copy in place of zeros. With jemalloc, `calloc` handed that out. Nothing was logged.
With eight threads it took about ten restarts of the daemon. A service that was stopped or throttled inside a discard showed it at nearly every restart.

**Cause.** A thread drops resident pages by itself and lists them, and a running daemon counts them as mapped until it has read the list. But a new daemon learns what is mapped from the kernel, an extent at a time.
A page that had gone by then was absent, with its old version. One flag for the whole process said that the list had been read once, and it failed in two ways:

- It stayed true for drops that came later, in extents that were still to be recovered. A fault then fetched the page, if another thread had the turn just then.
- Only faults asked it. Warming fetched such pages while their thread stood in its turn.

**Fix.** The flag is gone. A process may drop a page only while its `resident` bit is set, and the daemon clears that bit when it forgets the page. So an absent page with the bit set is in doubt, whichever daemon set it.
`may_load` refuses it, and every fault, guess and page of zeros goes through that one function. A fault waits for the daemon's turn. If the whole list then lacks the page, the bit is cleared.

The library is unchanged, so programs that were started under 0.7.0 or 0.6.1 are safe once the daemon is replaced.

| Instead | Why not |
|---|---|
| Always call the daemon to discard | Ten times the cost, and running programs keep their library |
| Clear the flag whenever an extent is recovered | Every fault of the process would wait for a thread that stands in its turn, and each new kind of load would have to ask it |

**Cost.** A miss reads one more bit, in a word that it was about to write. Other pages no longer wait for a thread that stands in its turn.

**Tests.** `Takeover.*` in `src/host/paging/partition/rebuild_test.cpp`.
