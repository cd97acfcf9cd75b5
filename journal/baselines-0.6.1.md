# 0.6.1 on the new benchmarks

The next changes aim at costs that had been seen only in one-off scripts, on crowded machines. These are 0.6.1's figures on the benchmarks that replace those. [The manual](../docs/benchmarks.md) has each method.

**Machine.** Three fresh guests with 32 AMD EPYC vCPUs, 128 GiB and Linux 6.18 (read on two of them), which ran nothing else. The link is **simulated**: 3 µs each way and 25 Gbit/s.
The programs were OpenJDK 17, Go 1.19, Node 20, Python 3.11, memcached 1.6.18, Valkey 9.1 and DuckDB 1.5.1. Every command is `farfence bench ... --build DIR`, where `DIR` is a build of 6bac9ee0.
Seeds were fresh, and no answer was wrong. Cells list the repeats in order. A † marks one in which the hypervisor stole more than a core.

## The full host

`full-host --duration 2s --no-floor`, without and with `--busy`. 0.6.1 alternated with 60aa7939, which has most of the fixes since. Times are µs, unless stated.

| Measure | 0.6.1 | 60aa7939 | 0.6.1, busy | 60aa7939, busy |
|---|--:|--:|--:|--:|
| Native query p99 | 172, 193, 162 | 184, 186, 178 | 238, 266, 287 | 266, 229, 248 |
| Alone: access p99 | 63, 59, 54 | 73, 62, 67 | 77, 81, 79 | 87, 79, 80 |
| Alone: query p99 | 713, 672, 598 | 762, 705, 786 | 4,260, 4,588, 4,325 | 5,046, 4,391, 4,588 |
| Scans: access p99 | 88, 87, 85 | 92, 87, 89 | 96, 94, 101 | 103, 98, 101 |
| Scans: miss p99 | 434, 426, 401 | 410, 434, 434 | 2,228, 2,523, 2,195 | 2,228, 2,458, 2,884 |
| Scans: query p99 | 1,040, 975, 934 | 975, 991, 1,008 | 5,505, 6,357, 5,046 | 6,291, 5,374, 6,423 |
| Scans' GiB/s | 1.06, 1.07, 1.15 | 1.06, 1.13, 1.11 | 0.92, 0.86, 0.97 | 0.90, 1.02, 0.97 |
| Host's cores with scans | 7.7, 7.7, 7.7 | 7.7, 7.7, 7.6 | 8.7, 8.2, 8.7 | 8.6, 8.3, 8.6 |
| Killed: worst second's access p99 | 85, 93, 89 | 92, 90, 94 | 111, 113, 112 | 131, 124, 137 |
| Killed: worst second's query p99 | 1,081, 2,556, 1,081 | 1,065, 1,032, 1,130 | 8,651, 9,306, 7,995 | 13,631, 9,175, 10,093 |
| Killed: any process's longest write, ms | 78, 66, 75 | 78, 79, 75 | 93, 104, 89 | 94, 19, 79 |

Beside scans the two overlap, at 5.1-6.0 times the native query p99. The later code was worse in all three pairs in two places: the services alone, by 5-24% in the access p99, and the worst second's access p99 on the busy machine,
by 10-22%. Neither was traced, and 0.6.1 always went first. The scans wrote back 0.10-0.11 GiB/s. No phase had a whole core stolen.

A fourth guest then alternated c257cb24 with 0.6.1 five times, the later code first, with `--only alone,killed`. No read was wrong. The hypervisor stole from the later code's first repeat.

| Measure, least to most | 0.6.1 | c257cb24 | 0.6.1, busy | c257cb24, busy |
|---|--:|--:|--:|--:|
| Alone: access p99 | 52-59 | 50-55 | 68-71 | 67-86 |
| Alone: query p99 | 565-688 | 541-606 | 3,277-4,031 | 3,965-5,833 |
| Killed: query p99 | 909-967 | 852-942 | 5,964-6,947 | 6,357-7,864 |
| Killed: worst second's access p99 | 85-91 | 79-89 | 101-110 | 107-118 |

So on a quiet machine the first gap was not real. On a busy one the query p99 was worse in all five pairs, by 4-50% alone and 4-20% after the kill. The limit on [second reads](staying-calm.md) may be why, but that was not tested.

In one repeat of `demo --duration 3s`, the query p99 was 15.5 µs natively, 145 alone and 246 beside fenced scans. With `--busy` it was 4.2, 4.3 and 1.6 ms.

## Services of linked objects

`service LANGUAGE --local 0.5 --duration 1s --only most,paced,scans,killed`, with a whole collection for each second of serving. Python had `--size 32M`. The first repeats of C++, Java and Go are †.

| Measure | C++ | Java | Go | Node | Python |
|---|--:|--:|--:|--:|--:|
| Native memory, MiB | 127-128 | 304-317 | 317-327 | 192-193 | 48 |
| Most queries, % of native | 71, 69, 70 | 19, 21, 22 | 10, 22, 22 | 4, 8, 7 | 36, 23, 32 |
| Query p99 at 500 a second, ms | 4.7, 1.9, 1.9 | 28, 41, 24 | 115, 6.6, 6.7 | 3,020, 1,280, 1,120 | 881, 1,030, 1,020 |
| The same, times native | 4.2, 4.8, 4.8 | 44, 102, 58 | 24, 4.4, 5.2 | 44, 24, 20 | 18, 24, 25 |
| Beside scans, ms | 5.2, 2.8, 2.6 | 40, 18, 29 | 10, 5.6, 4.8 | 5,770, 1,730, 1,280 | 738, 671, 998 |
| As a donor dies, ms | 2.0, 1.7, 1.3 | 10, 15, 6.7 | 7.0, 4.3, 6.3 | 1,360, 1,090, 998 | 503, 520, 797 |
| Hit rate at that pace, % | 99.6, 99.7, 99.7 | 92, 85, 89 | 94, 95, 95 | 53, 31, 28 | 85, 82, 77 |
| Misses a query | 0.30, 0.28, 0.25 | 6.5, 12.5, 9.0 | 5.1, 4.2, 3.9 | 37, 55, 58 | 12, 14, 18 |
| Pages fetched a query | 0.30, 0.33, 0.26 | 8.2, 15.6, 10.6 | 6.2, 5.7, 6.0 | 47, 70, 71 | 18, 21, 24 |
| A collection at full load, s | | 2.4, 2.2, 2.1 | 2.3, 0.33, 0.31 | 1.3, 1.1, 1.3 | 0.81, 0.78, 0.76 |

A share is of resident memory, so half of Go's or Java's is about all that is live. Later phases are often quicker than the first paced one, which follows full load. So compare a phase only with itself.

With a quarter local and flatter traffic, `service LANGUAGE --no-collections --duration 1s --rounds 2 --hot-share 0.01`:

| Measure | C++ | Java | Python |
|---|--:|--:|--:|
| Most queries, thousands a second | 6.6, 6.8, 7.4 | 2.1, 1.7, 2.4 | 1.0, 0.95, 1.2 |
| Query p99, ms | 2.7, 3.2, 3.2 | 44, 46, 210 | 32, 82, 14 |
| Hit rate at that pace, % | 90.8, 90.5, 90.5 | 91.7, 91.1, 88.5 | 79.5, 80.7, 80.7 |
| Misses a query | 7.5, 7.1, 7.7 | 6.9, 7.1, 8.8 | 15.4, 15.5, 15.1 |
| Pages fetched a query | 7.5, 7.1, 7.7 | 8.5, 7.6, 15.3 | 15.5, 15.5, 15.2 |

With the default traffic, in only one repeat of `--no-collections --duration 1s`, the five made 23, 9, 14, 18 and 18% of their native queries. Their p99s were 1.5, 8.1, 2.4, 46 and 3.7 ms, at 95-98% hits.

## Stores and writes

`store SERVER --mix --size 256M --rounds 1 --only most`, and for 20 keys `--keys 20 --writes 0.05 --only most,paced`.

| Measure | memcached | Valkey |
|---|--:|--:|
| Loading, times native | 11.2, 11.2, 10.2 | 1.9, 2.3, 1.7 |
| Written back by loading, times its size | 2.1, 2.0, 1.8 | 0.78, 0.80, 0.79 |
| Most queries, thousands a second | 65, 67, 66 | 19, 23, 22 |
| Pages written back a query | 0.56, 0.55, 0.55 | 0.22, 0.23, 0.22 |
| 20 keys: most queries, thousands | 6.5, 6.8, 5.9 | 3.4, 4.1, 4.0 |
| 20 keys: misses a query | 7.9, 8.0, 8.0 | 5.4, 5.4, 5.4 |
| 20 keys: pages written back a query | 7.8, 7.8, 7.9 | 0.29, 0.31, 0.36 |
| 20 keys: p99 at 3,000 a second, ms | 19, 20, 53 | 40, 6.0, 76 |

memcached writes back nearly every page that a read fetches. The last row is too near saturation to be steady, so use a lower `--rate` for it.

| Measure | 0.6.1 | 60aa7939, once |
|---|--:|--:|
| `misses --duration 1s --size 1G`, 16 threads, thousands a second | 189, 128† | 126† |
| The same with 30% writes | 86, 80 | 81 |
| 256 threads | 346, 315 | 309 |
| The same with 30% writes | 91, 90 | 86 |
| `speed --duration 1s --only rewrite`, GiB/s | 0.84, 0.77 | 0.67 |
| `leaving`: longest wait for a leaving page, ms | 7.7, 6.1, 5.6 | |
| Those over 1 ms, a second | 5, 5, 2 | |
| The longest with `--busy`, ms | 11.3, 7.9, 7.9 | |

## Habits

`habits`, as times native. The two repeats after the first ran `outgrow` only with glibc and Python.

| Habit | glibc | jemalloc | tcmalloc | mimalloc | Python | Java | Go |
|---|--:|--:|--:|--:|--:|--:|--:|
| `small-maps` | 11, 8.1, 9.1 | | | | | | |
| `large-maps` | 1.2, 1.1, 0.9 | | | | | | |
| `discard` | 2.5, 1.7, 1.9 | | | | | | |
| `lazy-free` | 28, 20, 22 | | | | | | |
| `seal` | 125, 81, 103 | | | | | | |
| `buffers` | 11, 1.0, 0.9 | 1.4, 1.0, 0.8 | 0.7, 1.0, 0.7 | 12, 1.0, 0.9 | 0.9, 1.0, 0.8 | 1.3, 1.0, 1.0 | 1.2, 1.3, 1.4 |
| `waves` | 0.4, 0.3, 0.5 | 1.1, 0.9, 1.3 | 1.0, 1.3, 1.1 | 1.0, 1.2, 1.4 | 1.0, 1.1, 1.4 | 0.6, 1.7, 1.9 | 0.9, 0.9, 1.0 |
| `sparse` | 5.2, 6.3, 4.7 | 5.6, 5.1, 3.8 | 1.1, 1.9, 1.1 | 0.7, 0.7, 0.7 | 2.1, 2.2, 1.5 | 1.5, 1.1, 1.3 | 1.8, 1.6, 1.3 |
| `unwritten` | 636, 525, 439 | 1,121, 458, 365 | 1.0, 0.8, 1.5 | 0.9, 0.9, 1.7 | 34, 21, 23 | 0.8, 1.0, 1.3 | 349, 256, 184 |
| `grow` | 1.4, 2.2, 1.0 | 0.8, 0.9, 0.9 | 0.9, 1.1, 1.1 | 0.9, 1.1, 1.1 | 0.4, 0.4, 0.6 | 1.2, 0.9, 1.0 | 0.9, 0.9, 0.7 |
| `outgrow` | 12, 5.0, 5.9 | 9.3 | 48 | 53 | 15, 11, 10 | 16 | 28 |
| MiB that it moves, for 48 | 170, 155, 167 | 187 | 211 | 237 | 309, 307, 295 | 284 | 323 |
| `recursion` | | | | | 5.3, 3.7, 4.1 | | 0.8, 1.0, 1.3 |

## Large processes, and jobs that start together

| Measure | 0.6.1 |
|---|--:|
| `large`: `mmap` of 100 GiB, ms | 368, 348, 352 |
| By 48 processes at once, s | 12.4, 12.0, 11.7 |
| `fork`, ms | 411, 390, 377 |
| The daemon's memory for each GiB, MiB | 2.21, 2.21, 2.21 |
| Longest access with no restart, ms | 56, 34, 10 |
| In a restart in order, s | 1.48, 1.46, 1.29 |
| After a kill, s | 1.56, 1.46, 1.61 |
| In a hang of 5 s | 5.03, 5.03, 5.03 |
| Until copies count as checked: in order; after a kill, s | 8.6, 8.6, 8.8; 11.1, 10.1, 9.5 |
| `together`: all at once; three at a time, which was best, s | 7.9, 7.5, 6.6; 1.25, 1.19, 1.08 |
| The same with `--engine duckdb --jobs 6 --size 128M --passes 1` | 4.2, 5.0, 4.0; 2.7, 3.3, 2.6 |

`large` had 768 MiB reserved in all. A full cache of tens of GiB was not measured.

## Memory saved at a slowdown of 5%

`saving PROGRAM` has only one or two repeats. Single slowdowns vary by up to a fifth, so this shows only that the saving is near a tenth, and far from a half.

| Program | Saved, % | Slowdown with 90% local | 80% | 70% | 60% |
|---|--:|--:|--:|--:|--:|
| Valkey | 0, 0 | 1.13, 1.30 | 0.87, 1.19 | 1.20, 1.35 | 1.02 |
| memcached | 10, 0 | 1.05, 1.07 | 1.18, 1.16 | 1.26, 1.29 | 1.35, 1.28 |
| C++ | 10, 10 | 1.01, 1.03 | 1.06, 1.17 | 1.14, 1.20 | 1.18, 1.08 |
| Java | 0 | 1.20 | 1.01 | 1.49 | |
| DuckDB | 0 | 1.12 | 1.10 | 4.01 | |

## What failed on the way

- `large` first wrote a word in every extent. Its 48 processes had not started after 218 s, which was not traced. Now it writes in every sixteenth, and they start in 24 s.
- `saving` first warmed up for 0.2 s at each share. It found no saving in any of 15 tries, and C++ was 1.3-1.5 times slower with 90% local. With 3 s that became 1.01-1.03.
- The services' edges were first sorted, so second hops went to the lowest ids, which share pages. They are now shuffled.
- A turn first ended with its collection, if that was long. Python then made three queries a second, which measured only the pause.
- The daemon's resident memory showed 0.17 MiB for each GiB, because it leaves out records that were never touched. Its files' blocks are counted instead.
- Collections are asked for, because a steady Python never makes a whole one, and others might take minutes to. Node's is then one pause, where its own would mark in steps.
- `--busy` hardly moves the native p99 of sleeping services, which wake on another CPU. A real hypervisor would.
