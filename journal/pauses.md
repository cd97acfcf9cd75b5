# A crowd of writers pauses while its pages move

**Problem.** Memcached with 16 threads answered 8-14% of its native queries, and 16 writers made about a third of the misses of 16 readers. Each scattered dirty page leaves by a move that
[interrupts every running thread](crowds.md#writes-are-still-short-of-the-aim), and we know of no safe way to share that flush. Assistants overlap the waits, but also interrupt each other.

The link was **simulated**. *The busy guest* is 20 Zen 5 cores of a machine with other work, where runs differ by a third. There, switches in one build took turns every 0.3-0.4 s.
*The idle guest* has 32 AMD EPYC vCPUs. Rates are thousands a second.

It was no regression. In one run each on the busy guest, 0.5.0 answered 58-62 thousand queries against 70-75, and loaded 256 MiB in 5.7 s against 4.9.

## The roofline

On the busy guest a move took 45 µs among memcached's threads, and about 2 with none running. So its 45,000 moves a second took two cores, but would fit in a tenth of each second if the threads stood still.
A thread that misses every few dozen microseconds needs no signal to stop: it is enough not to wake it.

## The design

The evictor marks a pause in the channel, makes an order's moves, and clears the mark. Meanwhile the daemon fetches and maps as usual, but without waking. Its workers share the waking afterwards.

- **No page's fate rests on it.** Pages leave by the same move. The daemon wakes the threads after 1.5 ms in any case, and a new daemon wakes everybody.
- **Orders grow** to half of the slack, and at most 384 steps, since the first 5-12 moves are still slow. Assistants end.
- **The evictor times its moves.** It pauses only while those over 16 µs would take a core, and gives up for a second if threads run on. With cheap interrupts a bare probe had lost a third by pausing, at 9-11 µs a move. We had no such machine to try this on.
- **Only over eight threads that sleep already may pause.** Four spinning writers made 70-77 without pauses, 66-71 with them, and 39-46 asleep.
- A pause ends before the order is [tested for held pages](held-pages.md), which takes a millisecond.

## Before and after

Three runs of each in turn, on the idle guest, with one build and a switch. The commands were `bench misses --size 1G --duration 1s --writes 0.3` and `bench store memcached --mix --size 192M --only most --rounds 1 --duration 1s`.
Memcached's rows also switch [slabs](#slabs).

| Load | Without | With |
|---|--:|--:|
| 16 writers: misses | 69-70 | **93-96** |
| Their p99, ms | 1.8-2.0 | **0.63-0.66** |
| The daemon's and evictors' cores | 14.8-15.2 | **9.6-9.9** |
| 1,000 writers: misses | 28-32 | 28-35 |
| Memcached: queries | 44-45 | **72-75** |
| Of native | 8% | 13% |
| Loading it, s | 4.4-4.5 | **3.1** |
| Times native | 13.2-13.7 | 8.3-9.5 |

In three runs on a guest whose host was contended, with 2 GiB, 256 writers went from 41, 36 and 52 to 85, 55 and 92, and sixteen from 57, 24 and 54 to 82, 38 and 72.
On the busy guest, where flushes are cheaper, writers gained between nothing and a fifth, and saved their assistants.

A thousand writers are bound by something else, since their evictors use 0.3 cores. We did not trace it.

## What failed

| Rival | Result |
|---|---|
| Four times the slack | Memcached: 70-75 → 72-77. Frames were not short |
| Orders a fifth as long | 70-75 → 58-75 |
| Seven workers for its faults | 70-75 → 57-62 |
| A probation of an eighth or a third of the quota | No fewer misses a query |
| Spinning between pauses, and sleeping only in them | On the contended guest 16 writers made 92, 36 and 73, with every thread spinning. On the busy one memcached fell from 102-125 to 89-121 |
| Clean pages in an order of their own | On the contended guest 58, 41 and 69 |
| Mapping every page dirty | There 59, 46 and 72, for three times the write-backs. With spinning too it made 90, 47 and 88, but alone it took 256 writers down to 63, 45 and 64 |
| Copying and dropping within the pause too | On the busy guest 127-128 → 107-111 |

The commit "Try spinning between pauses, and dropping clean pages apart" has the fifth and sixth.

## Slabs

We took loading for first touches in order. A trace showed that memcached clears 1 MiB at a time, and later fills it downwards. The clearing passed for a scan, so its pages left first, and were fetched again to be filled.
Now a reservation of 32 MiB or more keeps new memory that was touched in order for 256 KiB to 2 MiB. A longer fill is still a scan. Other runs are unchanged, since kept pages count as reuse with the controller.

Loading 256 MiB on the busy guest, without pauses, in one run each:

| Rule | Seconds | Pages written for each key |
|---|--:|--:|
| As it was | 3.9 | 0.88 |
| Slabs go on probation | 3.5 | 0.77 |
| **Slabs join the main queue** | 2.9 | 0.60 |
| A sixth of the quota for whatever scans have passed | 2.9 | 0.62 |

The last would cost every service that scans a sixth of its pages. The kept rule may cost one that writes such blocks and never reads them, which we did not measure.

## Why memcached's aims are still missed

The aims were 80% of its native queries, and twice its native time to load. A native query takes about 28 µs of processor on the busy guest, client included. In far memory it also misses 0.55 times, and each miss takes a sleeping thread about 75 µs.
Sixteen threads could so reach about 40%, if none waited for another. But they miss while they hold memcached's locks, and spent a fifth of their time waiting for those.
Loading misses once for each key, and [two thirds of that is its hash table's](evictors.md#why-memcached-loads-slowly).

## What checks it

Unit tests cover the judging, and the holding back of wake-ups on the real kernel. No fault test is sure to pause, since that depends on the machine's interrupts.
The recorded soak with faults held in one run of a build that paused for every order.
