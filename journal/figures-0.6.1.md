# The runs behind 0.6.1's figures

[The manual](../docs/performance.md) has the commands and 0.6.1's ranges. Here each cell has three runs in order. The old side is `3dfa2ce7` (0.6.0), and the new side `09aae8d9`, both built with `make product`.
The few changes between that commit and the release, some of them to the cache's gauge and policy, were not measured. No slowdown was traced.

Each series had a fresh guest with 32 AMD EPYC vCPUs and Linux 6.18.44, and the link was **simulated**. The sides alternated, old first, with fresh seeds and no warm-up.
Every command exited with 0, so no value was wrong. Phases were short, so small differences mean little.

| Series | Each run | vCPUs waited for the hypervisor in all, s: new | Old |
|---|---|---|---|
| Busy | `full-host`, `failure` | 760 716 2 | 959 584 251 |
| Quiet | `speed`, `misses`, `full-host` | 6 3 1 | 18 7 7 |

The busy series came first. `full-host` was repeated because of those waits, and `failure` was not. The busy columns show what waiting does, and cannot rank the releases.
`speed` had `--only unmodified,unmodified-scans,forward,rewrite`, and `misses` had `--threads 16,256`.

## Against 0.6.0

By the medians, scans are 17% slower than in 0.6.0 on a full host. One scan alone is 5% slower, or 22% if it rewrites. A process in which 256 threads write is a third slower.
The services' latencies overlap 0.6.0's, though their worst runs are mostly worse. The longest read during a failure was longer in each of three pairs of runs.

## The full host

| Measure | New, quiet | Old, quiet | New, busy | Old, busy |
|---|---|---|---|---|
| Alone: access p99, µs | 61 64 53 | 58 59 60 | 78 83 55 | 129 79 68 |
| Query p99 | 688 688 565 | 664 672 647 | 1540 2294 696 | 46137 2130 762 |
| Host's cores | 3.7 3.8 3.3 | 3.6 3.5 3.6 | 4.2 4.2 3.7 | 4.3 4.4 3.9 |
| Scans: access p99, µs | 92 85 79 | 82 82 81 | 156 112 81 | 795 100 86 |
| Miss p99 | 422 377 348 | 377 414 434 | 3965 2818 385 | 6423 2425 393 |
| Query p99 | 1016 901 844 | 893 934 909 | 30933 12845 893 | 224395 8520 991 |
| Fetched, GiB/s | 1.06 1.15 1.20 | 1.23 1.39 1.47 | 0.38 0.47 1.12 | 0.10 0.77 1.18 |
| Host's cores | 7.7 7.4 7.4 | 7.3 7.2 7.2 | 7.1 7.5 7.4 | 4.0 6.8 7.1 |
| Killed: access p99, µs | 93 89 85 | 90 84 82 | 201 117 83 | 340 127 84 |
| Its worst second | 97 96 91 | 93 91 87 | 1040 279 89 | 1999 213 88 |
| Query p99 | 1065 1008 967 | 1024 983 909 | 159384 25166 958 | 847249 31719 942 |
| Its worst second | 1196 1147 1081 | 1130 1098 983 | 247464 60293 1065 | 981467 70255 1024 |
| Fetched, GiB/s | 1.03 1.05 1.09 | 1.22 1.26 1.35 | 0.28 0.46 1.09 | 0.27 0.51 1.32 |
| Two copies in, s | 9.0 9.0 8.9 | 9.7 9.3 8.9 | 13.2 11.3 8.9 | 15.2 11.2 8.9 |
| The nudged floor's miss p67, µs | 72 70 65 | 76 70 72 | 75 75 62 | 69 84 131 |
| Its p99 | 233 215 209 | 225 207 221 | 25690 12059 182 | 16253 11010 5177 |

## One program, and many threads

| Measure, in the quiet series | New | Old |
|---|---|---|
| Access p99, µs | 41.5 35.8 36.4 | 35.8 42.0 40.4 |
| Its floor | 23.8 26.4 22.8 | 25.9 24.3 23.8 |
| Access p99 beside scans | 55.8 48.1 46.1 | 45.6 54.8 52.2 |
| Query p99 beside scans | 324 207 209 | 213 266 229 |
| Those scans, GiB/s | 1.22 1.29 1.23 | 1.38 1.31 1.30 |
| Forward scan | 2.07 2.14 2.20 | 2.22 2.26 2.41 |
| Rewriting scan | 0.73 0.79 1.03 | 0.93 1.02 1.01 |
| Thousand misses a second: 16; 256 readers | 158 191 214; 298 314 335 | 199 195 187; 316 338 304 |
| With writes | 79 83 88; 97 93 98 | 88 92 91; 165 141 147 |

## Failures

These are from the busy series. Reads and writes are those of any process, and the p99 is the service's.

| Phase | Side | Longest read, ms | Longest write, ms | Access p99 in the worst second, µs | Two copies in, s |
|---|---|---|---|---|---|
| Steady | New | 6.55 7.60 0.99 | 6.2 9.8 7.9 | 61.4 60.9 53.2 | |
| | Old | 10.9 4.39 0.58 | 27.3 9.0 14.0 | 57.9 60.4 47.1 | |
| Paused | New | 10.2 7.08 3.41 | 66.1 38.8 70.3 | 58.9 64.5 53.8 | 2.95 2.96 2.92 |
| | Old | 4.46 3.87 1.57 | 76.5 102 72.4 | 59.4 60.4 44.0 | 2.94 2.97 2.91 |
| Cut off | New | 12.7 7.54 1.26 | 65.5 71.3 64.5 | 60.9 58.9 54.8 | 3.38 3.36 2.92 |
| | Old | 6.88 6.09 0.71 | 34.1 44.6 58.2 | 59.9 58.9 44.5 | 2.94 2.95 2.91 |
| Killed | New | 16.6 10.4 5.24 | 77.6 56.1 81.8 | 62.5 60.9 49.7 | 4.16 3.71 3.64 |
| | Old | 5.83 2.36 1.56 | 78.6 38.3 51.9 | 62.0 57.3 47.1 | 3.75 3.71 3.63 |
| A second killed | New | 7.41 10.5 5.24 | 57.7 32.8 69.2 | 60.9 62.5 56.8 | 4.13 4.55 4.03 |
| | Old | 2.13 3.44 1.49 | 99.6 24.1 79.7 | 56.8 65.0 47.6 | 4.09 4.09 4.02 |
| All restarted | New | 71.3 83.9 49.8 | 103 103 67.1 | 55.8 61.4 48.1 | 1.27 1.15 1.20 |
| | Old | 78.6 77.6 61.9 | 69.2 84.9 71.3 | 59.4 57.9 46.1 | 1.10 0.97 1.12 |

The new side's longest read in the four single failures was the longer in all twelve comparisons, even in its third run, when the hypervisor was quiet.

| Measure | New | Old |
|---|---|---|
| Steady access p99, µs | 59.9 60.4 48.1 | 56.8 59.9 45.1 |
| Steady scans' fetches, GiB/s | 0.38 0.37 0.58 | 0.35 0.41 0.71 |
| A new reservation of 256 MiB from clean pages, ms; the target is 100 | **108 104** 88 | **104 100** 58 |
| From dirty pages; the link needs 172 | 1170 1210 783 | 1220 986 824 |
