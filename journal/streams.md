# Streamed read-ahead

**Problem.** Each message of read-ahead had its own request, entry in the books and wake-ups. A bare probe cost half as much as the product.
Figures are from AMD guests, over the **simulated** link of 25 Gbit/s. Unless they say otherwise they are single runs on a shared machine.

## The design

One request names up to 170 µs of the link, which is 120 pages. The donor's thread cuts it into plain reads, a message's time apart, and serves each like any other. So the store,
the credit and the replies know nothing of streams. A thread keeps its own streams, which needs no lock and keeps their order.

## Beside services, one fast stream at a time: rejected

We hoped that donors would space messages more evenly than the host's timers do. In the first version (`23b36d1`) each stream booked a slot on the host's link, so that only one ran at a time, at 60%.
Twelve services ran beside six scans. *Replayed* puts the messages through a queue by the kernel's times of their arrival. Perfect spacing would give 2.0 there.

| Pages a request | A service's mean wait on the way in, µs | Replayed | Fetched, GiB/s | Daemon's cores |
|---|--:|--:|--:|--:|
| **5** | 2.3, 2.7 | 3.4 | 1.53, 1.56 | 5.1 |
| 5, and never early | 1.8 | 2.5 | 1.45 | 5.1 |
| 10 | 4.5 | 2.9 | 1.51 | 5.0 |
| 20 | 9.4 | 4.5 | 1.58 | 5.1 |
| 45 | 11.1 | 6.1 | 1.71 | 5.0 |
| 125, asked for 60 µs ahead | 13.2, 13.8 | 8.1 | 1.72 | 4.8, 4.9 |
| 125, asked for 250 µs ahead | 15.9 | 8.0 | 1.71 | 5.0 |
| 125, at 52% of the link | 6.5 | 3.1 | 1.49 | 4.6 |

A trace showed donors pausing for 40-80 µs within a stream, whose end then overlapped the next. The simulated link adds to that: it counts a message from when a thread reads it,
so a worker that wakes late makes a burst that no real link would see. We left that model as it is. By the replayed column the last row might win on a real network, and it deserves a trial there.

Writes of five pages instead of eight lowered the wait on the way out from 2.8 µs to 1.5, but
three runs of the full host on a quiet machine had an access p99 of 77-79 µs with them and 74-76 without. They were not kept.

## Beside services, slow streams side by side

With a request for each message, five workers spent more time on turns than on replies: 88,000 turns a second of 28 µs, and 107,000 replies of 21. Their profile was flat, since each visit found the partition in another core's cache.
The fast stream had failed because one worker cannot map pages at 60% of the link. So a stream of 60 pages now runs at a seventh of the link, and about four overlap.

These are ranges of three runs on a quiet guest with 32 vCPUs, of `full-host --services 36 --size 24M --job-size 128M --duration 1s`. 0.5.0's miss path (`86264a3`) ran in between.
The variants took turns within each run, by switches in a scratch build. The same variant's p99 fell by up to 10 µs in the course of a run, so small differences in that column mean little.

| Twelve scans | Workers | Access p99, µs | A service's mean wait on the way in | Fetched, GiB/s | Host's cores | Donors' |
|---|--:|--:|--:|--:|--:|--:|
| None | | 45-59 | 0 | | 2.9-3.1 | 4.3 |
| 0.5.0 | | 81-83 | | 1.42-1.54 | 8.2-8.5 | 6.6-6.9 |
| Single messages; nine turns | 5 | 62-78 | 3-5 | 1.33-1.65 | 8.4-8.8 | 6.6-6.9 |
| The same, on another guest | 3 | 59-65 | 1 | 0.86-0.92 | 6.2-6.3 | 5.8-5.9 |
| Slow streams | 3 | 71-74 | 4-6 | 1.35-1.49 | 6.3-6.6 | 7.0-7.2 |
| And replies joined in threes; six turns | 3 | 72-86 | 6-8 | 1.43-1.62 | 6.4-6.8 | 7.0-7.1 |
| **And at 54% of the link** | 3 | 71-77 | 7 | 1.48-1.54 | 6.4-6.5 | 7.1 |
| At 50% | 3 | 70-77 | 5 | 1.37-1.43 | 6.4-6.5 | 7.1 |
| Messages of four pages, at 60% | 3 | 69-81 | 5-6 | 1.33-1.49 | 6.4-6.6 | 7.0-7.1 |
| Five pages, at 60% | 2 | 58-72 | 2-4 | 0.89-1.09 | 5.2-5.5 | 6.7-6.9 |

So the scans keep 0.5.0's rate on 77% of its cores. **The services pay about 3 µs more on the link than with single messages.** Random arrivals would explain a wait of 4 µs. The rest is probably the model's, as above.
Streams of 30 or 120 pages, and at a quarter or a tenth of the link, differed by less than the runs did.

Two scans of 512 MiB fetched 1.12-1.37 GiB/s on 6.4-6.7 cores, against 0.5.0's 1.15-1.20 on 8.3-8.7. A fourth worker gave them 1.38-1.52, and the services 4-5 µs more.

We first let a flow stream once it had 375 pages queued. But a scan's window shrinks with its share of the link, so twelve scans seldom had that many. The test is now how long the queue will take.

**What is left of the scans' harm.** With services' reads exempt from the link's queue, as a check, their p99 fell by 7-13 µs. Scans at a tenth of the link, which cause no wait there, still added 6-14 µs.
So about half is not the link's. We suspect the shared caches, and vCPUs that share a core.

**Look-up jobs** are bound by their workers. Three made 66-84 thousand misses a second, four 78-98 and five 100-102, against 0.5.0's 87-98. The services' p99 was 73-77, 70-78 and 79-85 µs, so they now get four.
One run in which the guest lacked its CPUs is left out. Beside services, donors' batch readers now spin for 30 µs instead of 10 ms. By itself that took four donors from 7.2-7.7 cores to 6.7, at the same rate of misses. A batch run that seldom misses then has to wake a donor's thread.

### All together

Three alternate runs of 2 s on a quiet guest, 0.5.0's miss path → now, before that last change. This includes other work on eviction and placement. Services have 48 MiB in the first three rows, and 24 in the rest.

| Beside 36 services | Access p99, µs | Query p99, ms | Neighbours' work | Host's cores | Donors' |
|---|--:|--:|--:|--:|--:|
| Nothing | 50-62 → 40-53 | 0.50-0.66 → 0.42-0.60 | | 2.6-3.0 → 2.6-2.8 | 4.2 → 4.2 |
| Twelve scans | 71-88 → 63-78 | 0.81-1.10 → 0.68-0.92 | 1.46-1.66 → 1.42-1.57 GiB/s | 7.9-8.7 → 6.1-6.4 | 6.7-6.8 → 7.1-7.2 |
| That, as a donor dies | 71-85 → 64-78 | 0.93-1.16 → 0.73-0.95 | 1.42-1.62 → 1.41-1.54 | 7.9-8.5 → 6.2-6.4 | 6.2-6.4 → 6.5-6.6 |
| Scans, with two classes | 61-71 | 0.80-0.90 | 1.78-2.00 | 6.6-7.0 | 6.0 |
| Look-ups | 164-201 → 70-74 | 1.54-2.79 → 0.73-0.87 | 72-104 → 83-99 thousand misses | 9.1-10.1 → 9.9-10.2 | 5.0-5.2 → 6.9-7.0 |
| Four DuckDB joins | 70-79 → 67-68 | 0.87-0.98 → **1.25-1.49** | 5-7 → 4.5-5 joins a second | 7.6-8.6 → 6.4-6.7 | 5.1-5.2 → 7.2-7.3 |

The scans were 4% slower here, and 2% faster in the table above. With two classes, five workers had given them 2.4-2.5 GiB/s. In the death the query p99 was 1.03-1.07 times the steady one, its worst second 1.1-1.4 times, and the longest query 5-7 ms.
**The longer query p99 beside joins was not traced.** In two runs each on 20 cores, neither single messages with five workers nor the shorter spin changed it. Both gave 5.5-6.5 joins a second against 4-5.

In `stalls.py two_deaths`, a service that writes flat out beside a rewriting scan stalled for 44-50 ms at the first death and 50-52 at the second, in two runs on ten cores.

## Alone

| One scan on ten cores | GiB/s | Daemon's cores | Evictor's | Donors' |
|---|--:|--:|--:|--:|
| Before | 3.00 | 3.50 | 0.44 | 1.09 |
| Streams, by themselves | 2.95 | 3.28 | 0.47 | 1.08 |
| With the rebuilt pools and miss path | 2.86, 3.08 | 4.29, 3.79 | 0.42, 0.45 | 1.06 |

That is 1.27 of the host's cores for each GiB/s by itself, and 1.4-1.6 in the last row. The target was 1.0 and the probe's roofline 0.77. Donors take 0.36, as they already did on this machine.
Asking was a smaller part than we had thought. In a profile, waking threads led, and then came the cipher, the books of each page and the kernel's mapping.

The rebuilt pools had first left a lone scan at 1.8-2.1 GiB/s, and at 0.9-1.3 on a quiet guest, with or without streams. The worker that set the next turn's timer went on to map replies, and no sleeper knew of it.
A worker that takes a reply now wakes another for a turn that is due.

## Scans that rewrite

Cores for each GiB/s of one scan of 512 MiB, in two runs each on ten cores. The host's include the evictors, and a poller that spins between the scan's faults.

| | GiB/s | Host | Donors | With the test for [held pages](held-pages.md): GiB/s | Host | Donors |
|---|--:|--:|--:|--:|--:|--:|
| Reading; the targets are 1.0 and 0.4 | 2.87-3.01 | 1.5-1.6 | 0.36-0.37 | 2.82-2.87 | 1.6 | 0.38 |
| Rewriting; 2.2 and 1.2 | 1.36-1.48 | 3.4-3.6 | 1.3 | 0.86-0.87 | 5.8-6.0 | 1.6 |

With no spare worker, reading took 0.95-1.2 of the host's cores for each GiB/s, but at half the rate. So much of the excess pays for sharing one scan among cores, and for waiting awake.

**One tag for all donors: rejected.** In the commit "Try authenticating written pages once for all their donors", a write's tag covers a secret digest of its pages, which the next message reuses.
GMAC fell from 3.1% of the bulk workers' time to 1.6%, which is 0.13 µs of a page's 13. The rate was 1.47-1.52 GiB/s against 1.35-1.46, and the cores for each were the same within the spread.
That does not pay for a second construction, whose key all nodes would share. Covering only the pages' checksums would be unsafe, since anybody can forge those.

**Recycled frames: only in a bare probe.** An evicted dirty frame is filled again and moved back in, so the kernel neither frees nor allocates one. In one run the probe's host took 4.3 µs a page without that, and 3.4 when it filled the frames by `process_vm_writev`, as a daemon must.
In the product that would save at most 7%, before the cost of a further order to the evictor, which alone can move pages. It would also add a state that forks, holds and restarts must know. So it was not built there.

## Sockets

In µs for each datagram, in a loop on loopback:

| | Send, one | Send, eight | Receive, one | Receive, eight |
|---|--:|--:|--:|--:|
| `sendto`, `recvfrom` | 3.3-3.6 | 3.5-3.8 | 0.7 | 0.5-0.6 |
| `sendmmsg`, `recvmmsg` | 3.5-3.8 | 3.0-3.7 | 1.0-1.1 | 0.4-0.6 |
| Connected | 2.9-3.2 | 3.2-3.4 | | |

Batched calls slow the lone miss by as much as they speed a crowd. A connected socket saves 0.35 µs, but each worker would poll one for each donor, at 0.3 µs a look. Neither was built.

Pieces that the kernel hands over together are now joined where they lie, without the reassembly's lock and buffers. Over frames of 1,500 bytes, `transport_bench` then had a round trip of 11.9 µs against 16.0.
But bare UDP went from 19.3 to 16.5 between the same two runs, so the gain is about 1 µs, and uncertain.
