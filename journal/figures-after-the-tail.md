# Figures after the work on the tail

This compares f0620f99 with 0.6.1 (6bac9ee0). On a busy machine the tail is shorter, and a donor's death holds up writes for less time. On a quiet machine little has changed.
[Some things got slower](#what-got-slower). Later commits changed how faults are read and threads are woken, and were not timed.

**Method.** Two fresh guests with 32 AMD EPYC vCPUs and 128 GiB ran nothing else. The one for the full host had Linux 6.18. The link is **simulated**: 3 µs each way and 25 Gbit/s.
The benchmark program of f0620f99 drove both builds, as `farfence bench ... --json --build DIR`. They alternated three times, with fresh seeds and no warm-up, and 0.6.1 always went first.
No answer was wrong. Cells list the repeats in order. [The manual](../docs/benchmarks.md) has each method, and [the baselines](baselines-0.6.1.md) have earlier runs of 0.6.1.

## The full host

`full-host --duration 2s --no-floor --only native,scans,killed`, without and with `--busy`. Times are µs, unless stated.

0.6.1's first quiet repeat is missing. It was the guest's first run, took 42 s to reach the native phase, and was stopped at a limit of 70 s while it was still filling.
In its first busy repeat, marked †, the hypervisor stole 1.3-1.4 cores. No other phase had more than 0.06 stolen.

| Measure | 0.6.1 | f0620f99 | 0.6.1, busy | f0620f99, busy |
|---|--:|--:|--:|--:|
| Native query p99 | 145, 122 | 162, 135, 130 | 236, 207, 207 | 246, 215, 201 |
| Scans: access p99 | 83, 86 | 84, 78, 78 | 96†, 88, 87 | 93, 90, 88 |
| Scans: miss p50 | 61, 64 | 63, 58, 59 | 69†, 62, 63 | 68, 65, 63 |
| Scans: miss p99 | 410, 410 | 373, 365, 336 | 2,654†, 1,753, 1,524 | 483, 438, 430 |
| Scans: query p99 | 901, 926 | 942, 877, 877 | 6,160†, 4,391, 4,162 | 3,703, 3,342, 3,506 |
| The same, times native | 6.2, 7.6 | 5.8, 6.5, 6.7 | 26†, 21, 20 | 15, 16, 17 |
| Scans: worst second's query p99 | 909, 934 | 958, 885, 885 | 6,357†, 4,391, 5,177 | 3,703, 3,572, 3,768 |
| Scans' GiB/s | 1.31, 1.28 | 1.13, 1.23, 1.19 | 0.86†, 1.04, 1.08 | 0.99, 1.06, 1.10 |
| Scans: cores of the host daemon and added threads | 7.3, 7.3 | 7.3, 7.1, 7.2 | 8.5†, 8.2, 7.5 | 7.5, 7.5, 6.9 |
| Killed: miss p99 | 410, 369 | 377, 373, 360 | 3,408†, 2,654, 2,720 | 762, 549, 565 |
| Killed: query p99 | 950, 909 | 926, 893, 909 | 7,668†, 6,750, 6,947 | 4,096, 3,244, 3,539 |
| Killed: worst second's access p99 | 86, 88 | 86, 84, 85 | 99†, 109, 114 | 104, 94, 91 |
| Killed: worst second's query p99 | 1,008, 967 | 958, 934, 1,024 | 8,782†, 8,323, 8,651 | 4,850, 3,703, 4,522 |
| Killed: any process's longest write, ms | 100, 82 | 15, 11, 24 | 109†, 105, 73 | 17, 26, 34 |
| Killed: scans' GiB/s | 1.28, 1.16 | 1.05, 1.16, 1.17 | 0.83†, 0.99, 1.01 | 0.96, 1.02, 1.04 |

The goal of twice the native query p99 is far off, and so is that of 5.5 cores. The longest write met its goal of 20 ms in three of six runs.

With `--only scans --busy --run-option=--wait=move`, which gives the option to the scans too:

| Measure | f0620f99, busy, `--wait move` |
|---|--:|
| Access p99 | 90, 94, 90 |
| Miss p50 | 65, 68, 64 |
| Miss p99 | 365, 369, 352 |
| Query p99 | 1,704, 1,786, 1,540 |
| Worst second's query p99 | 1,884, 1,835, 1,819 |
| Scans' GiB/s | 0.98, 1.06, 1.12 |
| Cores of the host daemon and added threads | 7.9, 7.6, 7.1 |

That halves the busy query p99, to about eight times native. `--busy` is kinder than a real hypervisor, because Linux can move a preempted thread.

## Misses and writes

Averaged over each command, the hypervisor stole at most 0.2 cores.

| Measure | 0.6.1 | f0620f99 |
|---|--:|--:|
| `misses --duration 1s --size 1G`, 16 threads, thousands a second | 177, 193, 170 | 162, 191, 136 |
| 256 threads | 328, 344, 278 | 252, 305, 309 |
| 16 threads with 30% writes | 83, 87, 77 | 70, 78, 72 |
| Their miss p99, µs | 803, 729, 975 | 1,147, 1,016, 1,024 |
| 256 threads with 30% writes | 92, 98, 80 | 121, 123, 104 |
| Their miss p99, µs | 4,719, 4,325, 5,702 | 4,850, 5,046, 6,816 |
| `speed --duration 1s --only rewrite`, GiB/s | 0.78, 0.83, 0.79 | 0.80, 0.83, 0.81 |
| `store memcached --mix --size 256M --rounds 1 --only most`, thousands of queries a second | 66, 70, 72 | 73, 76, 76 |
| Its native twin's | 532, 545, 536 | 541, 553, 533 |
| Pages written back a query | 0.55, 0.55, 0.55 | 0.44, 0.45, 0.45 |
| Loading, s | 5.4, 5.3, 5.8 | 5.0, 5.0, 5.0 |
| Loading, times native | 11.6, 11.5, 11.0 | 10.0, 10.7, 9.9 |
| Written back by loading, times its size | 2.0, 2.0, 2.0 | 1.8, 1.9, 1.9 |

| `leaving` | 0.6.1 | f0620f99 | 0.6.1, busy | f0620f99, busy |
|---|--:|--:|--:|--:|
| Longest wait for a leaving page, ms | 7.3, 4.8, 7.6 | 4.1, 4.8, 4.1 | 10.9, 8.0, 9.7 | 9.4, 7.4, 6.9 |
| Those over 1 ms, a second | 5.2, 1.6, 3.8 | 1.6, 1.2, 3.0 | 3.2, 3.4, 4.2 | 4.2, 2.0, 1.4 |
| Longest miss, ms | 4.4, 4.2, 4.3 | 2.1, 10.8, 4.3 | 10.7, 12.1, 10.2 | 4.7, 5.0, 5.6 |
| Misses over 1 ms, a second | 34, 27, 22 | 0.8, 2.6, 0.6 | 92, 103, 85 | 11, 8.8, 10 |

The goal of 1 ms for a leaving page is missed in every run.

## Looking ahead

`service c++ --no-collections --duration 1s --rounds 2 --hot-share 0.01 --only most`, on f0620f99 alone. The hypervisor stole 0.4-0.5 cores in the last two repeats.

| Measure | Without | `--run-option=--look-ahead` |
|---|--:|--:|
| Most queries, thousands a second | 8.0, 6.6, 5.6 | 7.6, 5.8, 6.3 |
| Its native twin's | 175, 143, 147 | 184, 148, 154 |
| Misses a query | 6.9, 7.0, 7.1 | 7.0, 7.2, 7.0 |
| Pages fetched a query | 6.9, 7.0, 7.1 | 7.0, 7.2, 7.0 |

The option gained nothing at full load. Pages fetched equal misses, so next to nothing arrived ahead of its use. The cause was not traced, and the paced phase was not measured.

## What got slower

Three repeats are few. The read misses and the scans were [traced later](who-takes-the-core.md#what-had-got-slower).

- Sixteen threads with 30% writes miss 6-16% less often a second, in all three pairs, and their miss p99 is 5-43% longer.
- With 256 threads and writes the rate is 26-32% higher, but the miss p99 is 3-20% longer.
- Without writes, the median rate is 8% lower with 16 threads and 7% lower with 256. Five of the six pairs are worse, though the ranges overlap.
- On the quiet full host the scans are 6-7% slower in both pairs. The repeat without a partner was slower still.
- One miss in `leaving` took 10.8 ms, where 0.6.1's longest took 4.4.
