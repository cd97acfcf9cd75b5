# Threads that needed two pages for one instruction never finished

**Found by:** a model, testing 0.4.0. 600 threads that copied between far pages, on a quota of 256 KiB, had finished none of 1,800 copies after a minute.

**Cause.** The second fault queued behind every other thread's, and the first page was evicted meanwhile.

**Fix.** While faults wait, the daemon remembers each thread's last eight pages. A thread that comes back for one of them joins a line, and two at a time have *right of way*:
their faults go first, the last free frames are theirs, and their pages stay. A turn ends after 16 faults, or once the thread has had its pages for 2 ms. That time doubles if it needs them again.
The 16 pages that eviction always left are enough for both, so no quota changes.

| Step, on four busy CPUs | Copies done |
|---|--:|
| Turns alone | 1,149 in 60 s |
| And threads that queue for frames are not all woken together | 418 in 6 s |
| And the last eight free frames are kept for the turns | All in 5.5 s |

The second step was a surprise. Waking all threads brought 600 repeated reports, which counted as a crowd, so all were woken again. There were ten reports for each miss, and a turn was over
before its thread's next fault had been read. The same copies through a local buffer went from 4.8 s to 1.6 s.

We rejected holding back every thread in the line. Threads that rightly alternate between two pages look the same, and one turn that waited for a dead donor would have stopped them all.

**Cost.** Nothing until a fault waits. Then a hash lookup for each, and up to 20 ms more for a fault that gives way. Progress is sure but not quick: 1,000 threads on 1 MiB did about 100 copies a second.

**Tests.** `test_it_runs_as_in_linux[copy-256K]` in `tests/programs/behaviour/test_demanding.py`, and `ACrowdThatQueuesForFramesIsWokenOneByOne`.
