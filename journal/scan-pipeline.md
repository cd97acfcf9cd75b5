# Scans, second round: fewer turns at the lock, fewer lanes, a deeper window

**Problem.** After [the first round](scans.md) a scan read 2.23 GiB/s of a 25 Gbit/s link, and 2.15 of a 100 Gbit/s one.
No thread was saturated, so we traced each lane's turns, each marker and each eviction order.

Figures are from `farfence bench speed --duration 1s`. *Quiet* is a 32-vCPU AMD EPYC guest that ran nothing else, one run
unless a range is given. *Busy* is ten vCPUs of a loaded one, where a difference under a tenth proves nothing.

## What we found

| Finding | Change |
|---|---|
| Each page of read-ahead had an entry in a hash table, which four steps on different cores touched. Each message took the partition's lock twice | Books are kept by the message (`Flights`). Replies are opened before the lock, and four are claimed and mapped together (`bd7fdc1`) |
| Batches were 683 pages, not 1,024: each pass left a dead stream behind, which kept its share of the windows for a second | A stream that has been silent for 32 ms gives its window up. The widest is now 16 MiB |
| Help was called in after the caller's own work, one lane at a time, so a batch took 1.4 ms to reach eight lanes | The first idle lane is called before that work |
| Every lane woke for every turn of the link. On this guest, sending one request cost about 10 µs, mostly to wake its receiver | Two lanes keep time, and each leaves a turn for a while to those of lower rank (`aca93bd`) |

| GiB/s (daemons' cores) | Forward | At 100 Gbit/s | Rewrite |
|---|--:|--:|--:|
| Busy: before | 1.94 (4.8) | 1.86 (4.3) | 0.94 (5.8) |
| Busy: books by the message | 2.67 (5.7) | 3.20 (5.5) | 1.43 (7.6) |
| Quiet: all of the above, but every lane wakes for every turn | 2.76 (9.1) | 3.36 (9.9) | 1.35 (11.0) |
| Quiet: all of the above | 2.71 (7.8) | 3.46 (9.9) | 1.36 (10.7) |
| The same with 8 MiB windows | 2.52 (7.4) | 2.87 (8.3) | |
| The same with 32 MiB windows, and 8, 6 or 12 lanes | 2.71 (7.8) | 3.41, 3.04, 3.49 | |
| **Quiet: at the end**, with [sealed replies](round-trip.md); two runs | 2.75-2.80 (7.2) | 3.96-3.99 (9.5) | 1.34-1.38 (10.7) |

The rivals without a commit were other values of a constant.

## Wrong guesses

- **"More in flight for each lane hides more."** Windows of 120 and 240 pages instead of 60 took 100 Gbit/s from 3.3 to 2.65
  and 2.25 (busy). The marker waits behind whatever its lane has queued.
- **"The donor waits on memory, so prefetch its next page."** No change (3.80 and 3.74, against 3.96).
- **"The wider window is free."** It broke the test that a process's own scan spares its hot pages. That test had passed
  only because a dead stream held the window down. A wide stream now keeps half a window of frames free, not a whole one.
- **"Fewer locks will save cores."** A page costs a quarter less, and the rate rose by as much. A scan still burns 7.

## Huge pages

`UFFDIO_COPY` maps only small anonymous pages. A huge one must be filled elsewhere in the process and moved in. We timed
the mechanisms alone, with no network or sealing (`d06823d`, removed in `361dfe8`); this was never built into the daemon.

| Quiet; 2, 4 and 8 lanes | GiB/s | The evictor's µs a page |
|---|---|--:|
| **`UFFDIO_COPY` of 60 pages** | 4.7, 5.5, 4.6 | 0.7-0.8 |
| Fill a huge page, move it, protect it | 9.9, 15.6, 14.7 | 0.2-0.3 |
| The same, then compare it with its source | 8.4, 7.9, 7.5 | 0.5 |

Huge pages win on speed, and we did not take them. A moved page is writable until it is protected. The comparison would
catch a write in that moment, but not a pin for I/O that lands later, and the page would then be dropped as clean. The
whole design rests on [protection never being put back](../docs/architecture.md#a-pages-life).

So 5 GiB/s is missed. With small pages the kernel alone gives 4.6-5.5, and the one evictor was under an order for 83% of a
run at 4.0. What it drops on one core is allocated on others, so all meet at the zone's and the LRU's locks.

## Batched hints

A query of 64 pages took 370 µs: 55 to serve its hints under the lock, 25-50 more while an order's victims were chosen, 90 to
open and map on four lanes, 65 for the writes' own round trip, and the rest to check the pages.

| Thousands of misses a second | Busy | Quiet |
|---|--:|--:|
| Before | 112-129 | 131 |
| A batch's table entries are fetched together, and the stream detector first drops far faults | 148-166 | 144-152 |
| `farfence_prefetch` one query ahead | 170 | |
| Two ahead | 197-220 | |
| The same, 32 hints to a lane, for fuller messages | 185 | |
| **Two ahead, and the evictor is hurried before frames run out** | 194-267 | 235-240 |

A blocking batch cannot reach 400,000, which allows 140 µs a query: its pages are 70 µs of the link, and by estimate two round
trips are 60 and checking 50 or more. Fuller messages only delay the first reply. With prefetching, the evictor is the bound: a
scattered drop costs it over 1 µs, and the one page in twenty that is dirty costs 26.

## Beside the graph service

| Quiet; hinted access p99 beside two scans, where alone is 29-42 | µs | Cores |
|---|--:|--:|
| Messages of 8 pages | 49-56 | 14-15 |
| The same, with bulk messages taking no time on the injected link | 47 | 14 |
| The same, with the scans held to half the rate | 47-48 | 11 |
| Messages of 8 pages, lanes in `SCHED_BATCH` | 53 | 14 |
| **Messages of 4 pages** | 45-48 | 17.6 |

So about half of the scans' harm was waiting on the link, which smaller messages halve for three more cores. The rest stays
with no link in the way, and even at half the rate. We take it for shared caches and sibling threads, but did not show that.
The unmodified service's p99 is 1.3 times its own, the hinted one's 1.5.

Small messages cost most where cores are short. We tried larger ones whenever the link had stood idle (`65c96dc`). On two cores
the scans went from 0.09-0.13 to 0.16-0.21 GiB/s and the service's p99 from 139-150 to 162-180 µs; with 48 processes on ten, nothing
changed. The service comes first, so it was removed.
