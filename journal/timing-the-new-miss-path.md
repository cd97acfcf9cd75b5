# The new miss path against the old

The miss path, the fence, eviction and the donor's threads were rebuilt side by side. This entry times them together. It does not say which change caused what.

Services gained most beside neighbours that miss at random. Beside scans, the ranges overlap. [Some figures got worse](#what-got-worse).

## Method

Old is `86264a3`, whose miss path is 0.5.0's. New is `6dc9bec`. Each was built with `make product`, and they ran alternately, three times each, with fresh seeds and no warm-up.
The machine was an otherwise idle guest with 32 AMD EPYC vCPUs, and the link was **simulated**. A run took 87-104 s, in which all the vCPUs together waited 0.8-2.2 s for their host.

```sh
full="farfence bench full-host --services 36 --size 64M --job-size 256M --duration 2s --no-floor"
$full --until-repaired
$full --neighbours look-ups --only look-ups
$full --neighbours flood --only flood
farfence bench donor --only reads --size 2G --rates 10000,200000,600000
farfence bench scan --duration 2s
farfence bench misses --size 1G --duration 1s
farfence bench stalls --size 2G
```

Cells are old → new, each the range of all three runs. No benchmark reported a wrong value, though the exit status of `stalls` was not kept.
Most sizes are below the defaults, so compare with [the baselines](baselines-0.5.md) with care. Floors, `--large`, joins, real frames and restarts were not timed.

## A full host

| Beside the services | Access p99, µs | Worst second | Query p99, ms | Worst second | Longest query, ms |
|---|--:|--:|--:|--:|--:|
| Nothing | 56-61 → 46-54 | 59-62 → 47-54 | 0.59-0.63 → 0.51-0.66 | 0.61-0.65 → 0.51-0.67 | 2.5-4.7 → 2.9-4.6 |
| Twelve scans | 74-82 → 64-75 | 74-83 → 67-77 | 0.82-0.89 → 0.75-0.89 | 0.83-0.94 → 0.79-0.90 | 5.2-5.8 → 3.7-6.5 |
| That, as a donor dies | 80-84 → 71-76 | 84-90 → 79-82 | 1.10-1.26 → 0.95-0.99 | 1.57-2.33 → 1.07-1.20 | 5.5-14.0 → 6.2-6.7 |
| Twelve look-up jobs | 170-172 → 76-78 | 172-174 → 76-79 | 1.41 → 0.71-0.82 | 1.43-1.48 → 0.71-0.84 | 3.7-4.4 → 2.6-4.2 |
| A flood | 209-211 → 67-73 | 211-213 → 67-74 | 2.62-2.85 → 0.74-0.87 | 2.69-2.92 → 0.75-0.92 | 6.2-7.9 → 4.4-4.9 |

| Beside the services | Neighbours' work | Host's cores | Donors' cores |
|---|--:|--:|--:|
| Nothing | | 2.7-2.8 → 2.6-2.7 | 4.2 → 4.1-4.2 |
| Twelve scans | 1.49-1.50 → 1.40-1.59 GiB/s fetched | 7.9-8.4 → 8.1-8.4 | 6.7-6.8 → 6.5-6.7 |
| That, as a donor dies | 1.51-1.52 → 1.48-1.58 | 8.0-8.4 → 8.2-8.4 | 6.4-6.6 → 6.2-6.4 |
| Twelve look-up jobs | 97-98 → 76-83 thousand misses a second | 9.4-9.6 → 7.8-8.2 | 5.1 → 7.5-8.0 |
| A flood | 22-24 → 42-46 thousand | 6.7-6.9 → 11.4-11.5 | 4.4-4.5 → 4.5-4.6 |

The host's cores are its daemon's and the added threads'. After the donor's death, every page had two copies in 5.7-6.1 → 5.3 s, of which 3 s is the grace period.

## One process with many threads

| Threads | Writes | Thousand misses a second | Goal | Miss p99, ms | Host's cores | Donors' cores |
|--:|--:|--:|--:|--:|--:|--:|
| 16 | None | 82-93 → 197-217 | 400 | 0.75-0.80 → 0.25-0.30 | 5.9 → 6.1-8.2 | 4.2 → 6.4-7.1 |
| 256 | None | 51-55 → 219-231 | 600 | 8.1-8.3 → 3.2-3.5 | 3.5-3.6 → 13.0-13.2 | 4.1 → 5.1-5.2 |
| 1,000 | None | 61-66 → 75-85 | 600 | 37-42 → 18-21 | 3.6-4.0 → 8.3-8.8 | 4.1 → 4.1-4.2 |
| 16 | 30% | 53-56 → 66-73 | 250 | 1.7-1.8 → 2.5-3.0 | 6.6-6.8 → 11.3-12.0 | 4.3-4.4 → 4.4 |
| 256 | 30% | 29-32 → 64-68 | 380 | 15-17 → 8.8-9.0 | 3.6-3.9 → 12.7-12.9 | 4.2-4.3 → 4.4 |
| 1,000 | 30% | 18-19 → 23-29 | 380 | 149-159 → 53-63 | 2.9-3.0 → 5.4-6.0 | 3.8-3.9 → 4.2-4.3 |

Every rate rose, and every goal is missed.

## One donor

| Thousand reads asked a second | Answered | p50, µs | p99, µs | Heartbeats' p99, ms | Cores |
|--:|--:|--:|--:|--:|--:|
| 10 | 10 → 10 | 26-28 → 25-28 | 67-93 → 67-78 | 0.05-0.08 → 0.21, 0.34 and [704 s](#not-explained) | 1.0 → 1.0 |
| 200 | 100-121 → 199-200 | 331,000-499,000 → 28-31 | Unanswered → 86-97 | 537-663 → 0.19-0.58 | 1.0 → 4.1-4.6 |
| 600 | 77-110 → 535-591 | Unanswered → 89-238 | Unanswered in both | 621-763 → 0.22-0.24 | 1.0 → 6.0 |

At 600,000 the new callers were themselves late, with a p99 of 0.08, 9 and 98 ms.

## A lone scan, and stalls

| Figure | Old → new |
|---|--:|
| A lone scan, GiB/s checked | 2.50-2.54 → 2.44-2.53 |
| Its host's cores | 5.1-5.4 → 5.1-5.3 |
| Its donors' cores | 1.5-1.6 → 1.2 |
| `fork` with 2 GiB, ms | 61-71 → 33-36 |
| Another thread's stall in it | 18.6-19.1 → 8.7-14.3 |
| `munmap` of 2 GiB, ms | 17-26 → 22-24 |
| Another thread's stall in it | 10.6-13.5 → 1.0-1.1 |
| That thread's longest access without either call | 1.3-1.6 → 1.1-1.4 |

## What got worse

- **Look-up jobs do about a fifth less work**, while the donors burn half as much again: nearly all of their eight CPUs.
- **With 16 threads and 30% writes, the miss p99 rose by about half.** The p50 fell, from 168-180 to 97-104 µs.
- **A miss with writes costs the host more CPU.** With 16 threads, 1.2 times the misses take 1.75 times the cores. With 256, 2.2 times take 3.3 times. Reads by 1,000 threads cost more too.
- **A flood takes 4.7 more of the host's cores**, for nearly twice the work.
- **A lightly loaded donor's heartbeats have a higher p99.** A second has few heartbeats, so that is close to their maximum. The new callers also send them in another class.
- The new version's worst run was worse than any old one in query p99 alone, in the longest query and the fetches beside scans, and in the lone scan's rate. Those ranges overlap.

## Not explained

- **Two new runs with 1,000 readers had 94% and 96% hits.** The third had 9%, the old ones 0%, and a sixteenth of the memory is cached. Each thread has its own part of the memory,
  so probably a few threads kept their whole part and ran on hits while the rest waited. Threads' shares were not measured. Since `da383bf` the readers share all pages, so later figures of `misses` do not compare with these.
- **One new run gave heartbeats a p99 of 704 s**, in a measurement of one second. That cannot be a real wait. It is about the guest's uptime, so a time of zero was probably taken as the sending time:
  the benchmark sends some heartbeats with the id 0, and a late reply to one would match an empty slot in `Borrower::read_at`.
