# The full host after goals, ranges and gathered pages

This compares b7b660ae with 0.6.1. On a quiet machine the tail is as it was. On a busy one it is shorter, and a donor's death holds up writes for less time. Reads a second are still 8-10% fewer.

**Method.** As in [the figures before](figures-after-the-tail.md): a fresh guest with 32 AMD vCPUs, a **simulated** link, one benchmark program for both builds, and three alternations. No answer was wrong.
The hypervisor stole up to ten cores in the first three runs, which are marked †. So only one run of 0.6.1 and two of the new code can be compared. A dash is a run that passed its time limit.

| Measure, µs unless stated | 0.6.1 | b7b660ae |
|---|--:|--:|
| Native query p99 | -†, 195†, 126 | 158†, 150, 141 |
| Scans: access p99 | -†, 114†, 77 | 102†, 75, 72 |
| Scans: miss p99 | -†, 2,458†, 365 | 2,425†, 377, 369 |
| Scans: query p99 | -†, 8,651†, 844 | 13,369†, 893, 827 |
| Scans' GiB/s | -†, 0.50†, 1.25 | 0.55†, 1.27, 1.34 |
| Killed: worst second's query p99 | -†, 33,030†, 1,065 | 10,617†, 958, 877 |
| Killed: longest write, ms | -†, 52†, 79 | 35†, 23, 18 |
| Busy: miss p99 | -†, 2,589†, 1,786 | 5,046†, 434, 389 |
| Busy: query p99 | -†, 6,881†, 4,325 | 72,352†, 3,670, 2,982 |
| `misses`, 16 threads, thousands a second | 39†, 42†, 202 | 170†, 182, 186 |
| The same with 30% writes | 11†, 12†, 90 | 82†, 93, 91 |
| Their miss p99 | 9,699†, 9,437†, 721 | 1,081†, 983, 885 |

`saving c++` had 40 s. On the quiet machine 0.6.1 finished it, with a slowdown of 1.00 at 90% local and 1.02 at 80%. The new code did not finish either of its quiet runs, and gave 1.10 and 3.61 while cores were stolen.
With [the slowdown of 1.8-2.0 at 90% on ten cores](goals.md), that looked like a regression. [It was the benchmark's](slower-than-0.6.1.md#the-service-at-half-speed).
