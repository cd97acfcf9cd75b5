# What holds graph stores back

Unless it says 32 vCPUs, a figure is from one 8-core Zen 5 guest with Linux 7.3, which the store, its 16 clients, the host and three donors all shared. Four or five of its cores
spin, so anything that needs many cores looks worse here than on a large host. Its speed also changed by a factor of two within the hour, so only neighbouring figures
can be compared. Times within a run come from timestamps in a scratch build.

## Redis's stall

Redis's p99 at 3,000 queries a second was 43-45 ms in some runs, and 2 ms in others. We looked for one long wait, and there was none. The slow queries came
in stretches in which the poller slept through every miss.

A spinner that lost its core for over 0.5 ms rested for fifty times as long, so one slice of 4 ms cost 200 ms. Meanwhile nudges are off, and the worker is woken three times
for each miss, which then takes about 200 µs instead of 45. Redis has one thread, which is half busy at that load, and a query misses 1.3 times. So it fell behind for the whole rest.
Donors spin by the same rule.

Two slices are now forgiven (`41d5b7b`), and a core that is always wanted costs 2% as before. To time the cure, we made the poller lose 4 ms every 2 s.

| Rule, two runs in turn | Query p99, ms | Native |
|---|--:|--:|
| Rest after any loss | 33.6, 7.9 | 1.2, 0.8 |
| **Forgive 8 ms** | 3.7, 3.3 | 0.8, 1.0 |

### A second stall, not mended

On 32 vCPUs, Valkey at 1.5 GiB still had a p99 of 20, 22 and 4.4 ms. In the two runs that were traced, all but one of the nine stretches of slow queries began within about 0.15 s of a round's start,
after 2 s without load. Polling went on, and frames were not short. But spinners lost their cores for 0.5-2.7 ms at a time, and the server made no progress for 2-8 ms, mostly just after its page had been mapped.
We infer that threads that are woken together share a core until the kernel spreads them. We did not record their CPUs. Forgiving two slices may lengthen this, and that was not timed.

## What is left of the p99

These are the means of the queries between the 98.5th and 99.5th percentiles, in one quiet run of each at 256 MiB.

| Store | p99, native and far, ms | Misses while such a query was open | Of which the thread slept | First writes |
|---|--:|--:|--:|--:|
| memcached | 0.50, 1.10 | 6.9 | 0.5 | 0.5 |
| Redis | 1.02, 2.39 | 20 | 0.3 | 0.5 |

So the tail is misses, one after another, at 35-45 µs each. They are more than half of the difference, and in Redis most belong to the queries in front. The nudge's interrupt
is 20 µs of each. Only [fewer misses](fewer-misses.md) would bring these under twice native.

On 32 vCPUs memcached's p99 was 3.1 and 2.6 times native, and 1.65-1.7 times that beside DuckDB. That rise was not traced. [A full host](pools.md) shows the same beside scans.

About a minute after its start, memcached's crawler walks every item. On the small guest that fell within the measurement: 2.0-2.4 misses and 3.5-4.6 write-backs a query, against 0.7 of each with `-o no_lru_crawler`.

## The roofline of a write

A dirty page leaves by `UFFDIO_MOVE`, which flushes the TLB once for each stretch of neighbouring pages. Lifting a page's protection flushes it too. A probe that discarded one page at a time priced a flush:

| Threads of the process that are running | The caller waits, µs | Each of them loses, µs |
|--:|--:|--:|
| 0 | 2 | |
| 1 | 23-24 | 15 |
| 4 | 31-36 | 12-14 |

With four busy threads, a scattered dirty page therefore costs them 52 µs together, which is more than its miss did. The counts below are measured, and the sums are arithmetic.

| Threads' time, µs | A memcached query | A miss of the graph with 30% writes |
|---|--:|--:|
| Natively; or with no writes | 29 | 83 |
| Misses, at 45 | 0.61 of them: 27 | |
| Second faults, at 57 | 0.11: 6 | 0.21: 12 |
| Flushes, at 52 | 0.66: 34 | 0.99: 51 |
| Sum | 96 | 146 |
| The most that the rate can be | 30% of native | 0.57 |
| Measured on 32 vCPUs | 31% | 0.56-0.60 |

Sixteen threads that read and then write mostly sleep. Their bound is the evictor, which takes 20 µs for each page: 50,000 a second, where reads alone made 75,000-91,000.

The targets of 50%, 0.9 and 0.8 need a cheaper flush, or one for many scattered pages. We know of one way to share it: `vmsplice` the pages into a pipe, and drop them with one call.
That does not refuse a pinned page, and we found no sound test for one. The kernel's counts of pins are for the whole machine, and lag. So it was not built.

| Two runs in turn, thousand misses a second | 16 threads, read then write | Messages a second | 4 threads, 30% writes |
|---|--:|--:|--:|
| Before | 30.6, 27.9 | 14,500 | 19.1, 19.3 |
| **Pages for the same donors share a message** (`bafe6d7`) | 34.4, 36.5 | 5,100 | 19.0, 18.2 |
| And two orders in flight (`7c9cd10`) | 35.6, 36.8 | 5,400 | 20.5, 18.2 |
| And those a third as long | 32.5, 34.0 | 6,200 | 18.9, 19.8 |

Scattered pages used to leave in the order of their addresses, so with three donors a message ended after two of them. That gain shrinks as the fleet grows, and on 32 vCPUs none could be seen.
The second order only waited behind the first, and was taken out.

## `BGSAVE`

With the limit at the reservation, the child had 256 KiB. It now has its run's window (`7a6e314`). Redis with 96,000 values of 4,000 bytes and 64 MiB reserved
saved in 43 s before, and in 14 and 16 s with a window of 4 MiB. A graph's small sets gain little from any window, since the child visits them in the order of their hashes and misses on nearly each one.

The parent's tail is all at the start. Both processes soon write to every extent, so the donors copy the whole heap twice, and the child writes back the dirty pages that it inherited.
At 640 MiB the donors' copying took 1.3 s of CPU within 2 s. No core was then idle, polling stopped, and Valkey fell 0.46 s behind. After 1.6 s its median was back at 0.6-1.3 ms.
With the donors on three cores of their own the p99 was 59 ms, against 256 without. At 1.5 GiB it was 1.2-3 s here, and 5.4 ms on 32 vCPUs.

## A JVM

`GraphService.java` keeps half of its heap alive, and G1 begins to mark at 45%. So it marked every 1.5 s, and each time the pager fetched about as many pages as the heap holds.
The queries' thread spent 0.7-1.1 s of 6 waiting for pages that read-ahead had queued for the collector. A service's thread now asks for such a page at once (`6d57a1d`), and those waits fell to 0.16-0.32 s.

| With `-Xmn32m`, four runs in turn | Query p99, ms |
|---|---|
| Before | 95, 606, 480, 712 |
| **Jumping the queue** | 233, 29, 103, 189 |
| And read-ahead of short runs held to 1/32 of a service's quota; not committed | 174, 28, 187, 184 |

Jumping cost a scan with a reservation 4-16% of its rate, in two pairs of runs. The thread still falls behind while G1 marks, since the marking evicts its hot pages.
The real cure is not to mark so often. Just before these runs, while the guest was quicker, 0.3.0 gave 26 and 103 ms. Marking from 80% gave 2.8 and 2.9 ms, the parallel collector 2.2 and 4.4, and the native twin 0.27.

### Why it then got worse

With G1's defaults the p99 rose from 160-239 ms at `b35d8e8` to 379-1,625. Switching off one change at a time cured nothing (promoting a sweep's pages, regions, runs, or jumping the queue).
A trace of each thread's faults showed three causes, and three times the misses. Most of the queries' faults were not on the graph, but on the young generation, which G1 fills 1 MiB at a time.

- **Jumping the queue brought one page.** The thread then missed the next. If a page was already asked for, the thread waited 0.3-2 ms for the bulk pool, where a demand read took 30 µs.
  It now asks at once, and for the rest of that block of 16 pages (`de2adb8`). Some pages so cross the link twice.
- **The collector's read-ahead took every free frame.** Its budget was a third of the quota, but a full reservation leaves only 2,048 frames to turn over. The allocator's read-ahead was dropped,
  and misses waited for write-backs. The budget is now at most those frames (`b1ebccf`).
- **Short runs hid the streams.** While G1 marks, the usual run is about five pages, and the allocator was fetched by that plan. The markers also read downwards, which runs never do.
  Both are now handed to the streams (`d108a5c`). Handing over readers as well as writers made a scan of six columns in eight fetch 1.27 pages for each, in the simulator.

| Query p99, ms, in turn | 32 vCPUs | Eight cores of a busy machine |
|---|---|---|
| 0.3.0 | 126, 200, 131 | 224, 345, 246, 379, 193 |
| **All three** | 19, 25, 28, 38, 17, 74 | 77, 45, 217, 131, 55 |

These are from other series, so compare them only roughly. The first two had blocks of 8 pages.

| Query p99, ms | 32 vCPUs | Eight cores |
|---|---|---|
| All three, with the budget as it was | 224, 279, 437 | 57, 78, 73 |
| All three | 37, 15, 32 | 155, 68, 22 |
| No handing over; on 32 vCPUs with blocks of 8 and a third of the budget | 57, 10, 12 | 488, 202, 581, 465, 218 |

The last row made us drop the handing over (`37a66a8`), until its right half was measured. These gained nothing that we could see, and were not committed: moving the awaited
pages to the queue's front, giving each request half of the free frames, shrinking a window that was dropped, and guessing a stream's writes from its pages' habits.

At first one write could start a hand-over. DuckDB in the latency class then fetched 1.33-1.40 pages for each one used, against 1.19-1.21 before. Now a run must be written twice,
and among runs no stream but a descent is looked for. DuckDB then fetched 1.15 and 1.22, and the service's p99 on eight cores was 42, 37 and 53 ms. The tables above are from before that.

**The price.** A flat scan with a reservation reads as fast as before,
and rewrote at 0.36-0.40 GiB/s against 0.41-0.46. With the manual's options the service's p99 is 0.8 and 1.9 ms, so that advice stands.

## A shape that was not tuned on

`igraph_service.py --mib 200` ran once, before these changes. In three turns, as the policy learnt, its p99 was 6.2, 3.1 and 3.2 times native, and its rate 28%, 34% and 40%. We did not trace it.
