# A page that is wanted while it leaves is put back by a thread of its own

## The problem

A dirty page is moved to a staging area, and then [tested for holders](held-pages.md). A fault on it waited for the whole order. The test takes 1-2 ms on a quiet guest, and 3-8 on a busy one.
In one trace, 23 such faults took 15% of a service's time. A write to a clean page waited too, if its order also had dirty pages or queued behind one that had.

## Options

An untested page must return as the same page, or a direct read would arrive in one that the program no longer sees. `UFFDIO_MOVE` works only from inside the address space.

| Option | Verdict |
|---|---|
| The daemon maps a copy | Unsafe, for that reason |
| Test in place, before the move | A holder could come in between. Write protection would stop that, but `mbind` would then migrate every page between the victims |
| The waiting thread moves its page back | It needs a descriptor, and does nothing for a thread that sleeps |
| Another thread tests, and the evictor listens | Not built. The evictor offers its core between steps, and may not get it back for a slice |
| Let the daemon release one page of an order | Not built. An earlier daemon that took the order over would call a page clean that had since been written |
| **A further thread, the returner, which only hears wishes** | Kept |

The daemon sets a bit for the page's slot and rings the returner, which moves the page back. Once the page has passed the test, it is copied back from the outbox instead. The returner wakes the sleepers, and sets the bits that spinners watch.
The order's outcome says `returned`. A daemon of 0.6.1 reads that as "stayed", which is true, so no feature is needed, and a restart has nothing new to restore.

Clean and dirty pages now always have separate orders, and the returner carries out a waiting order of clean ones if a fault needs it. A fault that finds its order done settles it at once.
Orders had been kept to 10-77 moves because faults waited for them. That limit is gone, so a calm service tests less often.

## Results

`bench leaving --duration 3s`, which keeps every core of the host busy. Three runs in turn, on a guest with 32 vCPUs and Linux 6.18, over the **simulated** link. The second column has the day's other changes too.

| | 0.6.1 | Now |
|---|--:|--:|
| Longest wait for a leaving page, ms | 4.8, 4.1, 6.3 | 4.4, 3.7, 3.9 |
| Such waits of over 1 ms, each second | 4, 3, 5 | 2, 4, 2 |
| Misses of over 1 ms, each second | 23, 47, 26 | 5, 7, 4 |

On 12 cores of a machine with other work and Linux 7.3, the returner by itself took the first count from 7 and 7 to 0 and 1. Later runs there gave 2-9 against 1, and a longest wait of 8.2-8.8 ms against 3.6-4.1.
With `--busy`, in one run, the longest was 8.2 against 9.9 ms, and the count 5 against 1.

**The aim of 1 ms is missed.** The benchmark subtracts only the faulting thread's waits for a core. Of 193 returns there, 24 began over 1 ms after the wish, since the returner had no core.
Five more took over 1 ms themselves. We infer that the evictor had lost its core while `mbind` had the page unmapped, which lasts about 3 µs for each page of the batch. Nothing can fetch a page in that state.

## What failed

We first left the waking to the move. But Linux 6.18 does not count a move that has had to wait, as for the test's migration, and then wakes nobody. Programs hung there, in the guest of the test of direct reads after a fork. Now the returner wakes them, and so does the daemon when it settles the order.

A short slice for the returner, as a nudged thread gets, did not make it preempt the busy programs: 10 of 75 wishes were late, against 14 of 118. The commit "Let the returner preempt other work when it is rung" has it, and a later one takes it out.
Real-time priority would work, but the program controls that thread's code.

## Costs and limits

- A process has one more thread while dirty pages leave, and for 0.1-0.2 s afterwards. It takes the place of the seventh assistant, and ends before each errand as they do.
- Where no assistant may start, as under a later filter, the evictor hears wishes between its steps, and a fault still waits for the test.
- A process that has not faulted for a second has none. Our first version had one for every probe, which hid a quiet service's processor time, so the service passed for asleep and lost its pages.
- A process that must give up frames gets no page back until it has, as with its outbox.
- A fault whose wish is made counts in no figure of waits for frames.

## What checks it

`tests/system/test_wanted_pages.py` holds the evictor at its first `mbind`, and rewrites the pages that have gone. Without the returner it hangs. Unit tests want a page back at each stage, with a pipe holding it. The simulator's evictor returns pages too.
