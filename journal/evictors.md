# Evicting for a busy process

Once a plain miss took no lock, eviction was next in line. The aim was 600,000 frames a second for one process, 30% of them dirty.
0.5.0 had one evictor and one order at a time, and sent a page only with others that shared both its donors.

All figures are from guests with AMD EPYC vCPUs and Linux 7.3, over the **simulated** link. Unless a table says otherwise, they are single runs of 1 s on 20 vCPUs
of a machine that was busy with other work, where the same run varied by a third or more. Rates are thousands a second.

## The roofline

A scattered dirty page leaves by `UFFDIO_MOVE`, which waits for a TLB flush. In a probe that only moved pages, the waits of several threads overlapped:

| Other threads running | 1 mover | 2 | 4 | 8 | 12 |
|--:|--:|--:|--:|--:|--:|
| 4 | 43 | 73 | 118 | 211 | 250 |
| 8 | 27 | 58 | 101 | 171 | 197 |

So the aim's 180,000 moves take eight evictors here, each with a core. Lifting a page's protection waits as long again, on a worker.
A bare probe of the whole path, with 256 threads and 14 cores for its host, made 394 without writes. With 30% it made 49 with one evictor, 82 with four and 119 with eight.

## The design

- **Orders overlap.** The channel has ten. The daemon keeps at most two waiting, since a fault on an ordered page waits too. Scattered orders have at most 160 steps, and a hold of the lock chooses one.
- **The evictor starts an assistant** whenever orders have queued for 3 ms, up to seven. One that works under a quarter of 50 ms ends.
  They are clones of the evictor, which dismisses them before any errand or change of identity. That one rule keeps what a single thread guaranteed.
  None starts once the program has put a new filter on all threads, though a filter that comes between that check and the `clone` is [not seen](bugs/filter-races-an-assistant.md).
- **The slack follows the rate:** 8 ms of frames, up to an eighth of the quota. It never comes out of a reservation, so a run whose limit is its reservation still has a thirty-second, and at most 2,048.
- **Messages are filled with pages that have the same donors.** The oldest page names them. Filling what was left with pages that share just one donor [caused needless rescues](tests-that-failed-by-chance.md), and was taken out. The figures below are from before that.

## Following the bottleneck

`bench misses --writes 0.3`. Other parts changed meanwhile, so compare neighbouring rows.

| Step | 16 threads | 256 threads | What it showed |
|---|--:|--:|---|
| Assistants, and messages by donor | 67 | 39 | Seven assistants used 0.7 cores. An order of 7 moves took 3.4 ms |
| The same, without the wait for debuggers' writes; **unsafe** | 115 | 79 | That wait takes the address space's lock for writing, and faults and first writes queue behind it |
| With the wait, and orders five times as large | 103 | 75 | Without it these made 123 and 73 |
| And evictors share the wait, and rest up to 4 ms between | 109 | 72 | No gain. The commit "Let evictors share the wait for debuggers' writes" has it, and the next takes it out |
| Clean pages in an order of their own, and up to 30 pages sent for one hold of the lock | 104 | 105 | With 256 threads, faults waited for frames 5% of the time, not 89%. These two were not timed apart |

The wait for debuggers' writes still costs up to a sixth. We know of no other sound way to tell that a write to `/proc/PID/mem` has let go of a page.

Overlap had three costs, which were mended. At a reservation's floor, memcached got 10,000 orders a second of ten pages each. A rewriting scan got one of 30 pages whenever that many slots came free.
And once a scan's pages were out of step for their two donors, they stayed so, and were sealed twice.

## Before and after

Three runs of each in turn, on an idle guest with 32 vCPUs. Before is `86264a3`. After also has the new miss path, pools, stripes, streams and donor, so the differences are not eviction's alone.
The host's cores are its daemon's plus the evictors'.

| Load | Before | Host's cores | After | Host's cores |
|---|--:|--:|--:|--:|
| 16 threads, 30% writes | 47-51 | 6.6-6.8 | 64-66 | 12.5-12.7 |
| 256 threads, 30% writes | 26-28 | 3.4-4.1 | 46-64 | 11.9-12.7 |
| That with 40 donors | 23-25 | 4.5-5.5 | 43-45 | 12.3-13.6 |
| 16 threads that read 1 GiB | 70-103 | 5.7-6.1 | 198-213 | 8.2-8.5 |
| That with a flush for each drop, as before Linux 6.16 | 65-70 | 6.5-6.7 | 61-71 | 6.5-6.8 |
| A rewriting scan, GiB/s | 1.07-1.38 | 6.1-7.1 | 1.01-1.08 | 5.8-6.1 |

- **The aim is missed.** With writes the evictors took 3-6 cores for 13,000-20,000 moves a second, which is several times what a move cost on 20 vCPUs. Dearer flushes are the likely cause, but we took no profile there.
  With 16 threads a miss's p99 also rose, from 1.9-2.2 ms to 2.9-3.1.
- **Before Linux 6.16 nothing was gained.** We imitated it with a seccomp filter that fails `process_madvise`. The evictors used only two cores, probably because that run's 529 frames of slack fill only a few orders.
  Orders that shrink with the slack were not tried.
- **A rewriting scan became about a fifth slower,** and takes 5.6-5.8 cores of the host and 2.0 of the donors for each GiB/s. Its outbox is full while the link is idle. Neither one order at a time, nor one message a turn, nor a faster link cured it.
  In a trace the scan began to fetch thousands of pages a second on demand, and write-back slowed further. The next section has the cure.

## A rewriting scan is bound by its lock

In a profile, workers spun for the partition's lock on more than one core. The hottest instructions under it were the first reads of the outbox's slots, which another worker had last.
Packing by donor had spoilt the prefetch: the pages that fill a message stay listed, so it fetched the last message's slots. And it fetched only the first cache line of each.
Now whole slots are prefetched when they are lent, packed and acknowledged. These were not timed apart.

`bench scan --rewrite --size 512M --duration 1500ms` on 20 busy vCPUs, three runs of each in turn:

| Version | GiB/s | Host's cores |
|---|--:|--:|
| `86264a3` | 1.35, 1.53, 1.57 | 6.0-6.7 |
| After the redesign | 1.25, 1.10, 1.31 | 5.7-6.2 |
| **With the prefetches** | 1.46, 1.62, 1.67 | 6.2-6.5 |

The middle row made 1.32-1.57 in four earlier runs, so the size of the gain is uncertain. The demand reads did not show in any of these runs, and are unexplained.

Four rivals gained nothing beyond the noise, in two runs each before the prefetches. The commit "Try four ways to spare a rewriting scan the lock" has them: claiming read-ahead inside the gate together with leaving its log to upkeep,
30 pages a turn for a lone batch job, and ordering while the outbox is nearly full. Workers still spin. The largest cost left in the books is `PageTable::follow`, whose counts share a line that workers inside the gate also write. Counting by the message was not tried.

## What bounds a crowd of readers

`bench misses --writes 0 --size 1G`, with seven workers for faults:

| Workload | 16 threads | 256 | 1,000 | Hits with 1,000 |
|---|--:|--:|--:|--:|
| Each thread has its own part | 199 | 238, 276 | 66, 75, 76 | 100% |
| **Threads share all pages** | 186 | 191, 255 | 113 | 7% |
| That, with a limit an eighth above the reservation | 188 | 309 | 154 | 8% |

- **With 1,000 threads the workload was at fault.** The cache can hold 62 threads' parts whole. Threads that always hit filled the program's eight cores. Readers now share all pages. Threads that also write still have their own parts.
- **More slack gave a fifth or more,** in one run each. It was left alone, since a reservation's slack is charged to the cache and to its cgroup.
- **Waking is the largest cost.** With 256 threads the workers spent 29% of their time, or 8 µs a miss, at the lock that `UFFDIO_COPY` takes to walk a stripe's sleepers. Eviction took under one core.
  A process's first 128 MiB share one stripe, which here has an eighth of the sleepers. We infer that they pile up there, and did not count them. Striping that memory too is the next thing to try.

With `bench store --mix --size 256M`, in one run, memcached answered 12% of its native queries and loaded 10.6 times as slowly. Valkey answered 59%, and loaded 1.35 times as slowly.

## Guessing writes by instruction

A nudge does not say whether its fault is a write. `WriteSites` learns which instructions write their pages soon, after 16 misses, where [a page's habits](writes.md) need it to leave first.
A sleeping thread reports no instruction, so its thread stands in. The guess no longer needs the lock, behind which it could come after the page.

A Python loop that updates random bytes now takes 4-8 second faults for 220 misses. `bench misses` gains nothing, since one instruction reads every page and dice choose the writes.
Knowing every write at the miss took the bare probe from 82 to 106.

## Why memcached loads slowly

64 connections loaded 447,000 keys, or 512 MiB, into 128 MiB. This was before the last three rows above.

| memcached | Seconds | Misses | Pages written |
|---|--:|--:|--:|
| Native | 0.8 | | |
| Far | 13.0 | 679,000 | 490,000 |
| Without its LRU threads | 10.6 | 711,000 | 362,000 |
| `-o hashpower=20`, so that its table never grows | 5.3 | 78,000 | 275,000 |
| Both | 4.0 | 67,000 | 199,000 |

**Nine misses in ten come from the hash table's size.** Its chains run through the items. A table that grows on demand is nearly full, so each new key reads about one cold item, and each doubling rewrites them all from one thread.
No policy can predict those, and 1.5 misses a key put twice native out of reach. With a large table the cores were half idle and frames were not short. We did not trace what is left.

## Not built

- **One tag for both donors.** In a profile of a rewriting scan, both tags together were 2-3% of the host's time, so sharing one saves about 1%.
- **Recycled frames** for rewriting scans.
