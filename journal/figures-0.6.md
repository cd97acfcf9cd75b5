# The runs behind 0.6.0's figures

[The manual](../docs/performance.md) has the method, and [a later section](#the-ranges) the ranges. Here each cell has the three runs in order. The old side is `f988798` with [the later benchmarks](baselines-0.5.md), which also drove the first working version, `6e59850`.
Each series had a fresh, idle guest. Phases lasted only 1-2 s, so small differences mean little. None of the slowdowns has been traced.

## Against 0.5.0

0.6.0 is much better than 0.5.0 during a repair, beside jobs that miss at random, and for processes with many threads. Beside scans, the services' p99 is about the same. These got worse:

- One scan alone is about a tenth slower, or a fifth if it rewrites.
- Two scans beside threaded services get about 30% less, and joins beside services fetch a quarter less. During a repair, scans get a tenth less.
- One service alone has an access p99 of 37-45 µs, against 33-35.
- [Whole jobs](../docs/programs.md#slowdown) were mostly slower than in their last measurement, on 0.2.0. That was one run, and the cause is not known.

## The full host

The new side had the speed changes of `b758cb74`, merged just before that commit. The hypervisor was busy in the first run of each side: its vCPUs waited 43-75 s in all, against 1-6 s later.

| Phase | Side | Access p99, µs | Query p99, µs | Its worst second | Fetched, GiB/s |
|---|---|---|---|---|---|
| Alone | New | 65 53 52 | 737 598 639 | 745 606 647 | |
| | Old | 76 63 56 | 762 664 590 | 803 696 606 | |
| | First | 197 170 147 | 1835 1638 1278 | 1851 1753 1294 | |
| Scans | New | 85 77 84 | 958 885 999 | 967 893 999 | 1.33 1.57 1.49 |
| | Old | 91 83 80 | 1327 958 975 | 1409 975 975 | 1.34 1.57 1.60 |
| | First | 393 291 303 | 12714 7995 6554 | 12845 8389 6685 | 1.69 1.72 1.73 |
| Killed | New | 85 83 83 | 999 934 999 | 1098 1016 1147 | 1.22 1.41 1.36 |
| | Old | 102 92 88 | 2949 1393 1196 | 8323 2458 2015 | 1.32 1.51 1.55 |
| | First, not until repaired | 401 319 291 | 18874 10355 7274 | 25166 16253 10224 | 1.71 1.72 1.73 |
| Two classes | New | 79 74 71 | 1065 1032 1008 | 1065 1032 1065 | 2.52 2.58 1.92 |
| Alone, 64 MiB | New | 59 48 55 | 639 475 557 | 639 483 565 | |
| | Old | 69 66 52 | 680 664 500 | 696 672 504 | |
| Look-ups | New | 74 77 77 | 1393 696 713 | 1442 696 729 | 0.26 0.36 0.36 |
| | Old | 188 176 172 | 2228 1638 1343 | 2294 1671 1360 | 0.31 0.36 0.37 |
| Look-ups, killed | New | 73 76 79 | 1196 696 721 | 1343 721 754 | 0.24 0.31 0.30 |
| | Old | 186 178 172 | 2261 1606 1393 | 2523 1901 1524 | 0.32 0.36 0.38 |
| Joins | New | 76 71 70 | 885 729 770 | 885 754 770 | 0.20 0.20 0.20 |
| | Old | 76 81 78 | 942 885 844 | 958 909 860 | 0.26 0.29 0.27 |
| Flood | New | 82 82 78 | 983 844 819 | 1024 868 827 | 0.35 0.40 0.41 |
| | Old | 279 258 246 | 4325 3703 3867 | 4522 3867 3965 | 0.08 0.09 0.09 |
| Large, alone | New | 60 50 48 | 762 606 573 | 778 614 573 | |
| Large, scans | New | 95 92 84 | 1507 2064 1589 | 1638 2327 1819 | 0.51 0.67 0.50 |
| Large, killed | New | 93 84 91 | 1720 1393 1753 | 2228 1737 2163 | 0.52 0.63 0.61 |
| Few, from the second series | New | 88 89 81 | 1786 1655 1327 | 2081 2032 1343 | 0.63 0.49 0.66 |
| | Old | 92 98 92 | 2097 2064 2163 | 2195 2163 2523 | 0.96 0.82 0.90 |

Look-ups had `--job-size 256M`. Large is `--services 3 --threads 8 --rate 6000 --size 2G --jobs 2 --job-size 10G --donors 8 --warm-up 1`, and few is that with `--size 256M --job-size 1G`.
The joins finished 0.5, 1.0 and 2.0 queries a second, against 2.0, 2.0 and 2.5.

## The second series

The new side is `f3a4a111`. The time limit ended the old side's second run of `speed` just after it had printed its figures, and left that side no time for `stalls`.

| Measure | New | Old |
|---|---|---|
| Valkey: thousand queries a second | 23.1 24.9 23.0 | 21.1 20.3 20.9 |
| Its p99, ms | 0.56 1.61 12.1 | 3.7 0.92 6.29 |
| Memcached: thousand queries a second | 81.2 77.6 83.3 | 47.5 51.2 52.6 |
| Its p99, ms | 0.60 0.75 0.61 | 1.02 1.11 0.84 |
| Thousand misses a second: 16; 256; 1,000 readers | 194 186 205; 324 310 326; 92 88 94 | 68 55 71; 45 38 48; 55 54 55 |
| With writes | 87 55 92; 149 115 165; 31 36 26 | 46 34 47; 30 24 26; 16 17 19 |
| Donor: most reads, thousands | 328 399 351 | 116 105 108 |
| Their p99 at 10,000; 200,000, µs | 62 105 72; 103 150 118 | 66 66 74; unanswered |
| Access p99, unmodified, µs | 44.5 36.9 39.4 | 34.3 32.5 35.3 |
| With `farfence_fetch`; `farfence_read` | 35.8 33.8 35.8; 34.8 29.4 30.0 | 30.2 34.3 33.3; 27.9 30.5 29.4 |
| Forward scan; rewriting, GiB/s | 2.24 2.20 2.24; 0.93 0.95 1.03 | 2.51 2.29 2.56; 1.21 1.03 1.19 |
| Stall in `fork`; `munmap`, ms | 10.1 42.5 16.6; 2.1 1.7 2.4 | |

## The second machine

Frames, column scans, failures, the demo, Valkey's graph, two cores and whole jobs ran one to three times on another such guest, with no old side. Its load average was 49 as the first column scans began, just after a run of the tests.
It was 4-19 at the other starts, with two or three threads runnable. The demo's hit rates were 97.3% alone, 35.8% without the fence and 97.3% with it.

A linter ran during 46 s of the whole jobs. A limit of 260 s was too short for the five trials of igraph, so it has no figures. The idle cluster that it left behind may have slowed the later runs and the one on two cores.
The later runs of column scans were cut off after 90 s.

## The ranges

Missed targets are in bold, and figures in brackets are 0.5.0's. The tables are from `full-host --duration 2s --until-repaired`, its other neighbours, `store SERVER --mix --size 256M --rounds 1`, `speed`,
`misses --duration 1s --size 1G`, `donor` and `failure --duration 2s`. The last has the worst of three runs on the second machine. On the full host, the floor's access p99 was 67-72 µs, and its miss p99 203-229.

| Measure | 0.6.0 | 0.5.0 | First version | Target |
|---|--:|--:|--:|--:|
| Access p99 without scans, µs | **52-65** | 56-76 | 147-197 | 30 |
| Access p99 beside scans | **77-85** | 80-91 | 291-393 | 40 |
| The same in the worst second after the kill | 86-89 | 95-113 | 410-614 | 1.5x steady |
| Miss p99 beside scans | 426-508 | 434-496 | 2,261-3,277 | 2.5x the floor's |
| Query p99 without scans, ms | 0.60-0.74 | 0.59-0.76 | 1.3-1.8 | |
| Query p99 beside scans | 0.89-1.00 | 0.96-1.33 | 6.6-12.7 | 2x without |
| The same after the kill | 0.93-1.00 | 1.2-2.9 | 7.3-18.9 | 1.5x steady |
| The same in its worst second | 1.02-1.15 | 2.0-8.3 | 10-25 | |
| All scans, GiB/s | **1.33-1.57** | 1.34-1.60 | 1.69-1.73 | 0.5.0's |
| The same after the kill | **1.22-1.41** | 1.32-1.55 | 1.71-1.73 | 0.5.0's |
| Back to two copies, s | 8.1-9.7 | 11.1-22.3 | | 0.5.0's |
| Host's cores with scans | **7.2-7.3** | 8.2-8.8 | 18.0-18.5 | 5.5 |
| The same without | **2.9-3.7** | 2.7-3.6 | 10.4-11.3 | 2.5 |

| Beside the services | Access p99, µs | Query p99, ms | Neighbours fetch, GiB/s | Host's cores |
|---|--:|--:|--:|--:|
| Twelve look-up jobs | **74-77** (172-188) | 0.70-**1.39** (1.3-2.2) | 0.26-0.36 (0.31-0.37) | 9.7-10.6 (8.5-9.5) |
| That, as a donor dies | **73-79** (172-186) | 0.70-1.20 (1.4-2.3) | 0.24-0.31 (0.32-0.38) | 9.8-10.3 (8.6-9.3) |
| Four DuckDB joins | **70-76** (76-81) | 0.73-0.89 (0.84-0.94) | 0.20 (0.26-0.29) | 7.1-7.3 (8.3-8.7) |
| One service whose 256 threads flood | **78-82** (246-279) | 0.82-0.98 (3.7-4.3) | 0.35-0.41 (0.08-0.09) | 13.1-14.0 (5.9-6.1) |
| Twelve scans, on a link with [two classes](../docs/architecture.md#two-classes) | **71-79** | 1.01-1.07 | 1.92-2.58 | 8.1-9.8 |
| Two scans of 1 GiB, beside three threaded services | **81-89** (92-98) | 1.3-1.8 (2.1-2.2) | **0.49-0.66** (0.82-0.96) | 6.8-7.0 (7.6-8.3) |
| That, with scans of 10 GiB and services of 2 GiB | **84-95** | 1.5-**2.1** | 0.50-0.67 | 6.5-7.0 |
| That, until a dead donor's copies are repaired, in **8.8-10.0 s** against 8 | **84-93** | **1.4-1.8** | 0.52-0.63 | 6.6-6.7 |

| Measure | Valkey | In 0.5.0 | memcached | In 0.5.0 | Target |
|---|--:|--:|--:|--:|--:|
| Most queries a second, thousands | 23-25 | 20-21 | 78-83 | 48-53 | |
| The same, of native | **47-54%** | 42-48% | **15-16%** | 10-11% | 60%; 80% |
| Query p99 at 3,000 a second, ms | 0.56-**12.1** | 0.92-6.3 | **0.60-0.75** | 0.84-1.11 | 2x native, which is 0.3-0.4 |
| Loading, against native | 1.3-1.7x | 1.4-2.0x | **10-11x** | 16-17x | 2x |

| `bench speed --duration 1s` | 0.6.0 | 0.5.0 | Target |
|---|--:|--:|--:|
| Access p99, unmodified, µs | 37-**45** | 33-35 | 1.5x the floor of 23-26 |
| The same with [`farfence_fetch`](../docs/library.md) | **34-36** | 30-34 | 26 |
| The same with `farfence_read` | **29-35** | 28-31 | 22 |
| Forward scan, GiB/s | **2.20-2.24** | 2.29-2.56 | 2.6 |
| Rewriting scan, GiB/s | **0.93-1.03** | 1.03-1.21 | 1.16 |
| Host's and donors' cores for each GiB/s, forward | **2.8-3.4** | 2.7-3.1 | 1.4 |
| The same, rewriting | **8.6-9.6** | 8.5-9.2 | 3.4 |

| Threads | Reads | Target | 30% writes | Target | Host's cores |
|--:|--:|--:|--:|--:|--:|
| 16 | **186-205** (55-71) | 400 | **55-92** (34-47) | 250 | 8.2-10.3 (5.0-6.5) |
| 256 | **310-326** (38-48) | 600 | **115-165** (24-30) | 380 | 13.0-14.2 (3.2-3.8) |
| 1,000 | **88-94** (54-55) | 600 | **26-36** (16-19) | 380 | 5.5-9.4 (2.6-3.5) |

| `bench donor --size 2G --callers 9` | 0.6.0 | 0.5.0 | Target |
|---|--:|--:|--:|
| Most single reads a second, thousands | **328-399**, on six cores | 105-116, on one | 600 |
| Their p99 at 10,000 a second, µs | 62-105 | 66-74 | |
| The same at 200,000 | **103-150**, or 1.4-1.7x | Overloaded | 1.5x |
| Bulk reads on an uncapped link, GiB/s | **9.2-10.8** | 8.1-8.7 | 11.6 |
| From a restart until it serves, s | 0.05-0.06 | 0.41-0.58 | 0.4 |
| Until its copies count again | 0.05-0.07 | | 1, or 2 after a kill |

| Measure | Donor paused | Cut off | Killed | A second killed | Target |
|---|--:|--:|--:|--:|--:|
| Longest read, ms | 3.3 | 2.3 | 2.3 | 2.4 | 10 |
| Longest write, ms | 81 | 82 | 80 | 78 | 100 |
| The service's p99 in the worst second, µs; steady, it is 53 | 50 | 49 | 51 | 50 | 2x steady |
| Back to two copies, s | 2.9 | 2.9 | 3.7 | 3.7 | 15 |

## Not measured on 0.6.0

[The next section](#earlier-figures) has earlier releases' figures for busy neighbours and Java, and for stalls of up to **2.6 s** on slow links and starved machines.
[Swap over NBD](figures-0.3.md#misses) was measured only beside 0.3.0, at 307 µs and 0.08 GiB/s. It [could not be timed fairly](stock-kernels.md) since.

## Earlier figures

These are 0.4.0's, and were not measured again.

A Java service with G1's defaults and half its memory had a query p99 of 17-74 ms.

Writes wait up to **0.46 s** for a donor that fails just after answering late. A new 256 MiB reservation takes 72-**125** ms from clean pages and **246-293** ms from dirty ones, where the link needs 170.

On full links of 0.5-1 Gbit/s, a batch program's child of `fork` has waited **2.6 s** for a frame, and one of 300 threads with 1 MiB of cache **1.9 s**.

With eight fleets on an 8-core guest, a slow or firewalled donor stalled an access for 0.24 s in the median run, and 0.53 s in the worst of thirty. On a machine starved of cores, stalls reached
**1.4 s**. [The journal](late-donors.md) has the runs, and [scale.md](../docs/scale.md) has the misses on sixty hosts.

### Busy neighbours

`crowded_host.py` ran five times, and `births.py` three. Both are in `tests/scale`. When the hypervisor is busy, [every figure is worse](processor.md).

| A service | ms | Target |
|---|---|---|
| Query p99 as 47 batch programs start | 4.2-8.3 | 3x native (3.3-6.1) |
| Beside `fork` and `mprotect` of 2 GiB | 0.43 (0.36-**0.58**) | 1.5x alone (0.31-0.36) |
| Under a CPU quota of 0.7 | 0.40-0.47 | 1.5x no quota (0.40-0.43) |
| Longest `fork` beside 24 shells | 19-35 | 50 |
| The same beside eight forkers | 23-36 | 50 |
