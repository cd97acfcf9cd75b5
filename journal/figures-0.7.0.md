# The runs behind 0.7.0's figures

[The manual](../docs/performance.md) has the commands, ranges and targets. Here each cell has the runs in order, and a dash is one that is missing. No value was wrong.

**Method.** Two fresh guests with 32 AMD EPYC vCPUs ran nothing else. The link is **simulated**. The builds are 6e59850 (first), 6bac9ee0 (0.6.1) and 4a18ff10 (0.7.0), and the last one's benchmark program drove all three.
They took turns at going first. The first version needs a wrapper that drops `--unbacked`. Two later fixes, to resending and to takeovers, were not timed.
*Stolen* is the mean of cores over the whole command. The first guest ran the full host, the services and the first runs of looking ahead. The second ran the rest, and its hypervisor was often busy.

## What got slower than 0.6.1

Only the loss in `waves` has a known cause: `malloc`'s thresholds are no longer raised. [An earlier entry](slower-than-0.6.1.md) has more runs.

- One scan alone is 22-31% slower, in all three pairs. One that rewrites is half as fast in two. More was stolen from 0.7.0 in the last pair, and about as much from each in the others. [On a quiet machine](#one-scan-again-on-a-quiet-machine) the loss is 6%, and none.
- On the busy full host the access p99 is 3-11% longer, in all three pairs.
- `waves` takes about four times as long, `outgrow` 18-50% longer, and `grow` 11-30%. `buffers` is slower too, and once took 14 times native.
- In `large` with no restart, the longest access was 97-136 ms against 7, though cores were stolen only from 0.7.0.
- The first version still scans half as fast again on a full host, has a shorter p99 in the C++ and Go services, and waits less for a leaving page.

## The full host

Times are µs, unless stated.

| Quiet | First | 0.6.1 | 0.7.0 |
|---|--:|--:|--:|
| Stolen | 1.8 0.1 0.0 | 1.0 0.1 0.0 | 0.4 0.3 0.0 |
| Native query p99 | 160 137 170 | 168 176 145 | 178 193 147 |
| Alone: access p99 | 201 172 168 | 73 57 60 | 67 63 57 |
| Alone: query p99 | 2195 1589 1507 | 819 664 696 | 811 754 647 |
| Alone: cores | 11.6 10.9 10.7 | 3.8 3.7 3.8 | 3.7 3.7 3.6 |
| Scans: hit rate | 96.5 96.5 96.5 | 96.9 96.8 96.8 | 96.9 96.9 96.8 |
| Scans: access p99 | 356 303 332 | 90 85 86 | 84 80 83 |
| Scans: miss p50 | 195 176 197 | 66 61 64 | 64 61 61 |
| Scans: miss p99 | 3047 2081 2130 | 463 406 406 | 315 303 311 |
| Scans: query p99 | 10224 6947 7143 | 1147 942 942 | 893 844 885 |
| Scans: GiB/s | 1.69 1.72 1.75 | 1.00 1.20 1.13 | 1.10 1.21 1.20 |
| Scans: cores | 17.7 17.9 18.1 | 7.5 7.5 7.7 | 7.3 7.2 7.3 |
| Killed: worst second's access p99 | 786 541 496 | 98 98 89 | 90 91 89 |
| Killed: miss p99 | 5308 3310 2654 | 762 438 418 | 332 332 328 |
| Killed: query p99 | 58196 14680 9568 | 2228 1081 991 | 942 942 958 |
| Its worst second | 71303 22020 12714 | 3113 1753 1098 | 1016 1114 1655 |
| Killed: longest read, ms | 23 25 17 | 29 32 32 | 23 26 27 |
| Killed: longest write, ms | 39 35 23 | 19 78 70 | 23 15 14 |
| Killed: GiB/s | 1.64 1.71 1.77 | 0.89 1.03 1.00 | 1.05 1.10 1.09 |
| Two copies in, s | Not awaited | 9.9 9.3 9.3 | 9.3 8.5 9.3 |

| `--busy --only native,scans,killed` | First | 0.6.1 | 0.7.0 |
|---|--:|--:|--:|
| Stolen | 0.2 0.0 0.0 | 0.0 0.0 0.0 | 0.0 0.0 0.0 |
| Native query p99 | 236 174 195 | 205 197 215 | 190 180 231 |
| Scans: access p99 | 492 520 479 | 91 82 89 | 94 91 94 |
| Scans: miss p50 | 238 250 227 | 65 60 64 | 67 64 68 |
| Scans: miss p99 | 5112 5898 5702 | 1868 1638 1720 | 442 385 438 |
| Scans: query p99 | 25166 35127 28312 | 4719 4325 4456 | 3211 3539 2621 |
| Scans: GiB/s | 1.66 1.67 1.50 | 1.06 1.09 1.05 | 1.06 1.10 1.02 |
| Scans: cores | 15.6 16.0 15.7 | 8.2 7.8 7.7 | 7.7 7.3 7.5 |
| Killed: worst second's access p99 | 967 860 705 | 110 104 101 | 96 93 99 |
| Killed: miss p99 | 7537 7668 7143 | 2523 2228 2425 | 614 549 721 |
| Killed: query p99 | 133169 178258 58720 | 6554 6095 6160 | 3244 3637 4129 |
| Its worst second | 209715 260047 92275 | 8651 8913 8389 | 4260 4653 4981 |
| Killed: longest read, ms | 31 25 27 | 27 32 32 | 23 22 24 |
| Killed: longest write, ms | 24 34 28 | 86 93 114 | 34 19 34 |

## Services

At most 0.2 cores were stolen.

| Measure | First | 0.6.1 | 0.7.0 |
|---|--:|--:|--:|
| C++: most queries, thousands | 78 80 70 | 134 131 128 | 148 150 140 |
| % of native | 41 43 39 | 72 70 73 | 79 75 80 |
| Query p99, ms | 0.69 0.76 0.88 | 1.88 2.65 1.62 | 1.97 2.00 2.59 |
| Java: most queries, thousands | 25 25 25 | 39 36 46 | 96 108 94 |
| % of native | 12 13 14 | 21 18 25 | 53 56 50 |
| Query p99, ms | 8.3 20 17 | 37 20 31 | 11.5 1.2 1.7 |
| Misses a query then | 13 19 18 | 22 25 5.7 | 1.5 3.0 3.5 |
| Go: most queries, thousands | 14 14 15 | 21 21 25 | 22 22 22 |
| % of native | 12 12 13 | 18 19 20 | 19 20 20 |
| Query p99, ms | 4.0 5.6 7.4 | 15 20 14 | 24 11 10 |
| Misses a query then | 4.9 3.9 7.1 | 8.5 7.1 9.7 | 8.1 12 9.9 |

Only 0.7.0 can look ahead. Java had `--size 64M`. Over four cores were stolen from the last pair with sixteen connections, and 0.6 and 0.4 from two of Java's runs.

| Measure | Without | With `--look-ahead` |
|---|--:|--:|
| C++, one connection: queries a second | 2660 2373 2442 | 3306 3052 3202 |
| Query p99, ms | 2.06 2.33 2.10 | 1.85 1.95 1.72 |
| Pages fetched a query | 7.5 7.6 7.1 | 7.1 7.0 7.3 |
| C++, sixteen: queries a second | 9080 9393 1229 | 10826 11310 1043 |
| Java, one: queries a second | 2681 1995 1931 | 2749 2390 1649 |
| Query p99, ms | 2.5 35 34 | 6.9 16 1208 |
| Pages fetched a query | 6.8 12 18 | 7.0 7.1 9.0 |

## The other benchmarks

| Measure | First | 0.6.1 | 0.7.0 |
|---|--:|--:|--:|
| `together`: stolen | 0.0 5.9 0.6 | 0.0 5.6 0.2 | 3.1 0.0 2.3 |
| At once, s | 7.6 11.7 7.3 | 6.7 13.6 7.5 | 5.4 4.4 5.1 |
| Best order, s | 0.99 1.97 1.34 | 1.04 1.28 1.47 | 1.32 1.14 1.54 |
| `leaving`: stolen | 1.2 1.8 0.1 | 0.9 2.1 0.0 | 1.9 3.6 0.1 |
| Longest wait for a leaving page, ms | 3.5 0.25 0.18 | 16 78 6.6 | 7.4 11 3.4 |
| Longest miss, ms | 13 44 7.4 | 9.6 130 4.2 | 3.5 21 2.0 |
| `habits`, with nothing stolen: `small-maps` | 10.7 5.8 6.7 | 14.2 12.3 7.7 | 2.2 1.7 1.6 |
| `large-maps` | 1.24 0.88 1.14 | 1.18 0.70 0.98 | 0.94 1.19 0.75 |
| `discard` | 1.79 1.63 1.55 | 2.07 1.63 2.03 | 1.72 1.82 2.06 |
| `lazy-free` | 11.2 12.9 12.0 | 9.9 9.7 14.0 | 0.11 0.10 0.10 |
| `seal` | 137 139 157 | 63 70 32 | 1.16 1.12 1.18 |
| `buffers` | 0.83 0.80 0.94 | 0.88 0.97 0.83 | 14.3 1.13 1.44 |
| `waves` | 0.44 0.39 0.54 | 0.39 0.46 0.35 | 1.40 1.68 1.55 |
| `sparse` | 8.1 8.9 7.8 | 4.9 5.9 5.9 | 6.5 5.5 5.4 |
| `unwritten` | 143 120 134 | 90 176 94 | 0.18 0.30 0.74 |
| `grow` | 1.20 0.97 1.19 | 1.01 1.08 1.07 | 1.31 1.26 1.19 |
| `outgrow` | 4.6 5.5 5.1 | 5.3 5.8 5.7 | 7.6 6.8 8.6 |
| `large`: stolen | | 1.2 2.3 0.1 | 1.9 2.5 0.6 |
| `mmap`, ms | `ENOMEM` | - - 453 | 46 41 51 |
| By 48 at once | | - - 13104 | 1314 1173 1916 |
| `fork` | | - - 436 | 65 56 67 |
| KiB for each GiB | | - - 2261 | 114 115 114 |
| Longest access, ms: steady | | - - 7 | 136 134 97 |
| In order | | - - 1661 | 233 365 277 |
| Killed | | - - 1762 | 256 224 235 |
| Hung | | - - 2517 | 1577 1728 1560 |
| Copies checked, s: in order; killed | | - - 10.5; 11.7 | 1.1 1.0 1.1; 1.1 1.1 1.0 |
| `saving --by-goal`, Valkey: % saved | | | 5 5 2 |
| Its time against native | | | 1.01 0.99 0.97 |
| C++: % saved | | | -3 -9 -7 |
| Its time against native | | | 0.88 0.93 0.90 |
| `speed`: stolen | | 1.0 0.7 0.0 | 0.7 0.8 0.7 |
| Access p99, µs | | 49 50 39 | 51 46 45 |
| Forward, GiB/s | | 1.85 1.71 2.20 | 1.44 1.25 1.51 |
| Rewriting | | 0.40 0.83 0.86 | 0.49 0.45 0.40 |
| `misses`: stolen | | 3.8 0.0 0.0 | 2.5 0.0 0.0 |
| 16 threads, thousands a second | | 26 182 185 | 38 188 177 |
| 256 threads | | 41 295 282 | 49 271 285 |
| 16 threads with writes | | 8.8 73 76 | 16 77 80 |
| Their miss p99, µs | | 11928 967 877 | 9175 860 836 |
| 256 threads with writes | | 15 56 67 | 87 90 95 |
| Their miss p99, µs | | 40894 9175 6423 | 5571 5636 5177 |

The C++ service was quicker than its native twin, which is not explained. An earlier saving of 23% for Valkey was measured while donors polled on its cores, and is withdrawn.

Time ran out before `store`, `failure`, `donor`, Node, Python, the other allocators and the other programs of `saving`. Its stepwise form ran once, on the first version, where Valkey saved nothing.

### One scan again, on a quiet machine

Since cores were stolen above, 0.6.1 and the release's final source took turns five more times on a fresh guest, in `speed --duration 1s --only forward,rewrite`. At most 0.3 processor seconds were stolen from a run.

| | 0.6.1 | 0.7.0 |
|---|--:|--:|
| Forward, GiB/s | 1.99 2.12 2.09 2.04 2.05 | 1.96 1.83 1.93 1.84 1.92 |
| Rewriting | 0.75 0.81 0.75 0.68 0.78 | 0.78 0.79 0.81 0.84 0.82 |
| The guest's processor time for both, s | 59-62 | 50-51 |

So the forward scan is 6% slower at the median, and the rewriting one is no slower. The manual has these figures. Whether the new code suffers more from stolen cores was not traced.

## Swap over NBD

Three emulated guests of six cores ran at once on the second machine. Each ran farfence, and then swap in both ways, with Linux's own NBD client and nbdkit. One had printed nothing at the limit of 200 s, for an unknown reason.
Swap and read-ahead had the kernel's defaults. farfence's donors did not poll.

| Measure | farfence | Swap, one cgroup | Swap, a cgroup for each |
|---|--:|--:|--:|
| Alone: hit rate, % | 97.0 96.9 | 100 99.9 | 97.3 98.0 |
| Alone: access p99, µs | 6980 7143 | 12 10 | 4325 4047 |
| Scans: hit rate, % | 96.8 97.4 | 84.5 85.7 | 97.7 97.9 |
| Accesses a second | 776 772 | 1210 1313 | 789 753 |
| Misses a second | 25 20 | 188 188 | 18 16 |
| Access p99, µs | 5046 4588 | 7274 6095 | 3178 2359 |
| Query p99, ms | 19 18 | 721 1032 | 23 16 |
| Pages scanned a second | 1101 1136 | 2245 2272 | 2772 3849 |
| The service's MiB | 11.8 11.5 | 3.1 3.1 | 10.9 10.8 |
| The scans' MiB | 30.0 28.9 | 29.8 29.8 | 21.3 19.9 |

In one cgroup the service made more accesses than arrived, so it was still catching up with queries from the scans' start. The limits gave swap 33 MiB in all, but farfence's programs came to 40-42, so the comparison favours farfence there.
A first attempt, on a machine with a load of 200, did not finish.
