# What is left of services' tail beside batch work

**Problem.** Beside twelve scans, services' access p99 was 20-25 µs longer than alone. Beside joins, their query p99 had [grown by half](streams.md#all-together) for no known reason. On a link with two classes, scans had lost a quarter of their rate.

The last two are mended. The first fell by a few µs at most.

## Method

A scratch build stamped every access, request and reply, and `perf` recorded who had each core. Rivals took turns every 10-100 ms within one run of `bench full-host --size 24M --job-size 128M`.
The commit "Stamp every step of a miss, and try rivals in turn" has the stamps, the switches and every rival below. The link was **simulated**.

*Zen 3* is an idle guest with 32 vCPUs and Linux 6.18. *Zen 5* is 20 cores of a busy guest with Linux 7.3, with seven scans and three donors.
In each series on Zen 3 the hypervisor withheld CPUs during one run of three. That run is in brackets.

## Before and after

All six changes together, in three alternate runs of 2 s on Zen 3, with no stamps, and before evictors could pause a crowd of writers. The first three rows have sizes that we had not tuned to: `--size 40M --job-size 192M`.

| Beside 36 services | Access p99, µs | Query p99, ms | Neighbours' work | Host's cores |
|---|--:|--:|--:|--:|
| Nothing | 52-59 → 52-57 | 0.55-0.66 → 0.55-0.57 | | 2.7-3.0 → 3.4-3.9 |
| Twelve scans | 75-84 → 72-76 | 0.80-0.94 → 0.81-0.87 | 1.45-1.56 → 1.50-1.54 GiB/s | 6.2-6.4 → 6.7-7.3 |
| That, in the worst second of a donor's death | 81-89 → 76-82 | 0.95-1.16 → 0.84-0.98 | 1.40-1.54 → 1.46-1.50 | 6.3-6.5 → 6.7-7.3 |
| Scans, with two classes | 69-73 → 69-78 | 0.88-0.93 → 0.88-0.95 | 1.79-1.84 → **2.39-2.58** | 6.7-7.0 → 9.8-10.1 |
| Four DuckDB joins | 74-76 → 71-73 | 1.38-1.46 → **0.88-0.96** | 15.9-19.4 → 12.4-15.9 joins a second | 6.7-7.2 → 7.2-7.4 |

The joins may be a sixth slower. Other runs without the changes gave 11-18 a second, so we cannot tell.
One process with 30% writes made 65-70 thousand misses a second before and 66-71 after, with 16 or 256 threads, and its evictors took 2.0-2.5 cores instead of 3.5-4.2.

## Joins: services waited for a core

Linux 6.18 in that guest wakes a thread where it last ran, even if that core is busy and others are idle. These are mean µs that queries near the p99 waited for a core, by who had it.

| | 0.5.0's miss path | Before these changes |
|---|--:|--:|
| Evictors, assistants and batch workers | 287, 350 (487) | 509, 715 (739) |
| DuckDB | 558, 480 (405) | 597, 721 (279) |
| Other services | 132, 126 (403) | 158, 131 (383) |
| The whole query | 1,199, 1,160 (1,804) | 1,586, 1,691 (2,053) |

The joins did no more work than before. But evictors were switched in 4,100 times a second instead of 7,000, so we infer that each stay was longer, and they had gained assistants.
Zen 5's kernel finds idle cores, and two runs there showed no regression.

## Each change by itself

| Change | Measure | Without → with, in each run |
|---|---|---|
| An evictor offers its core between steps | Query p99 beside joins, ms | 1.62 → 1.07, 1.41 → 1.03 (3.3 → 7.0) |
| A spinning thread has a slice of 0.5 ms, so it preempts batch work | The same | 1.62 → 1.17, 1.41 → 1.05 (3.3 → 3.2) |
| Those two together | The same | 1.62 → 0.87, 1.41 → 0.96 (3.3 → 2.8) |
| Five workers for scans where marks work, not three | GiB/s; one run's output was lost | 1.71 → 2.49 (1.45 → 2.09), for 5 (8) µs of access p99 |
| A margin of 1.5 for services' pollers, not 1.1 | Access p99 beside scans, µs | 76.0 → 72.2, 80.6 → 76.7 (82.8 → 81.0), for 0.6-0.7 cores |
| Writes of four pages beside streamed scans, not eight | The same | 76.0 → 73.3, 80.6 → 78.9 (82.8 → 86.0), for 3% of the scans' rate |
| | On Zen 5 | 56.6 → 54.0, 44.1 → 42.5, 53.6 → 53.3, for none |
| A poller does not ask the kernel when a datagram came | A hinted miss's median on Zen 5, µs | 26.9 → 26.1, 25.9 → 25.3, 24.9 → 24.5 |

The last gives back what [the stamps for `explain`](waits.md#cost) took. On Zen 3, never asking took 0.8, 1.7 (2.4) µs off the median.

Two details were timed only with the rest. The pollers' number now follows a mean over 100 ms, since it flapped at 20, and the query p99 of services alone then rose from 0.55 to 0.65 ms.
And an evictor spaces its offers by what they cost it.

With 16 writers on eight cores of Zen 5, unspaced offers cost 2-5% of their rate, and the slice nothing. Whole builds there gave 64-75 → 50-62 thousand misses a second, but differed in other ways too. We did not trace that.

## The roofline

Mean µs among the read misses between their 65th and 80th percentiles, which set the access p99. These are single runs, before the changes.

| Step | Zen 5, alone | Zen 5, scans | Zen 3, scans |
|---|--:|--:|--:|
| Until a poller sees the fault | 2.6 | 3.0 | 5.2 |
| Our books, before and after | 4.4 | 4.4 | 6.3 |
| Sockets, and waiting for a busy poller | 16.2 | 16.6 | 28.7 |
| The link's latency and the page | 7.5 | 7.5 | 7.5 |
| **The link's queue, out and in** | 0.1 | **4.0 and 10.0** | **0.8 and 13.8** |
| The donor, and the cipher | 2.2 | 2.4 | 3.8 |
| Mapping | 4.5 | 4.9 | 5.7 |
| Until the thread runs again | 3.4 | 5.0 | **14.4** |
| All | 40.8 | 57.8 | 86.2 |

On Zen 5 the queue is four fifths of the scans' harm. Messages of five pages at 54% of the link would make a reply wait 1.8 µs in the mean if they were evenly spaced, and 3.9 if they came at random.
Replayed by the kernel's times of arrival, ours make it wait 3.0 on Zen 5 and 3.9-4.5 on Zen 3. The simulated link charges 5.6-5.9 and 6.5-7.5, because it counts a message from when a worker reads it.
So about 3 µs of the mean is the model's. We changed neither the model nor the order of reading to suit it, since no real link would gain.

What would remove the rest is a second class, or slower scans: a tenth less rate took 3.5 µs off the p99 on Zen 5.

## What failed

These are from one run on Zen 5, unless they say otherwise.

| Rival | Result |
|---|---|
| A fourth worker for scans on one queue | On Zen 3, 12-26% more scans for 4-10 µs more p99. Nothing on Zen 5 |
| Reads of three pages | 1 µs, with that fourth worker |
| Streams at a fourteenth or a quarter of the link | Under 1 µs. On Zen 3 the slower ones cut the wait on the link by 1.6, and the p99 by under 0.5 |
| Single messages on five workers | On Zen 3, 4 µs less for 11-14% fewer scans |
| Writes of five or three pages | Within 2 µs of four, in three runs |
| Always four pollers | On Zen 3, 2 µs more than the margin gains, for 1.2 more cores |
| A poller warms a free frame while it waits, by a refused `UFFDIO_COPY` in the daemon | Mapping took 0.5 µs less, and the p99 was the same. On Zen 3 it was 1.5 longer |
| A poller skips its socket when it expects nothing, and looks for sleepers less often | 0.4 µs at the median, and 0-1 on Zen 3. Nothing at the p99 |
| Pollers offer their core every 100 µs, not 8 | Nothing |
| Batch workers offer their core after each visit | The query p99 was a tenth longer, beside joins and beside scans |
| Batch faults and services' upkeep at ordinary precedence; upkeep never lingers | No gain on Zen 3 |
| A slice of 0.1 ms | The same as 0.5, on Zen 3 |

## Hints

With no writes, the access p99 with `farfence_fetch` was 27-30 µs on Zen 5. A bare hinted miss, which has no cipher, had a p67 of 27 on the same cores in another run.
On Zen 3 it was 36-40 µs with the stamps, and 36-39 with `farfence_read`. So the targets of 26 and 22 are missed.

Finer stamps on Zen 5 split the 3.5 µs before a request leaves into eight steps. The largest, at 1 µs, is a poller's round of its socket and 36 processes. No other has over 0.7, and none belongs to hints alone.

## A page leaves for all its donors at once

`3217bddc` had not been timed. These are three alternate runs with its parent on Zen 3, of `bench misses --size 512M --writes 0.3 --duration 1s --donors 6`, in thousand misses a second.

| Threads | Before | After |
|--:|--:|--:|
| 16 | 65, 61 (11) | 66, 61 (13) |
| 256 | 56, 55 (17) | 61, 62 (59) |

So its shorter messages cost no rate.
