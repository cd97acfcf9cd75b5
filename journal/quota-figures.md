# The controller's figures

These were measured on builds of 0.1.0, and have not been measured again. [The manual](../docs/quotas.md) defines the terms.

## Dividing the cache

`farfence bench quotas CASE...` runs these cases with real processes on a cluster of its own, and checks every page
read. `build/tests/cache-sim` takes the same options, and runs the shipped cache code with simulated processes
whose misses take 50 µs. `make test` runs small simulated versions of all but `splits`.

Programs touch pages in batches and sleep in between. A miss is any page read from a donor. Slowdown is worked out
from counted misses at 50 µs each, not timed. A reversal is a turn of more than 1/16 of a share in the quota that
the process sees. The 48 processes are 32 services in the latency class (12 with reservations), 4 scans, 5 loops,
6 idle and a 16-thread hog.

The cache is 256 MiB unless stated, and each seed has its own figure. The real runs had 8 cores of a 32-vCPU AMD EPYC guest
unless stated, donors included. The 48 processes saturate those, and a miss then takes about 480 µs. A † marks a run that
shared its cores with other work. Real `curves` and `splits` ran with `--settle` from 16 to 30, and `swinging` for two or three minutes.

| Case | Measure | Target | Real | Simulated |
|---|---|--:|---|---|
| `scans` | Points of hit rate lost to three scans in the 10th second, on 32 idle cores | 0.5 | 0.25, 0.33, 0.23; at 1 GiB 0.48, **1.09**, 0.11 | At 1 GiB: 0.14, 0.09, 0.13 |
| | The same at equal work | | 0.20, 0.33, 0.20; at 1 GiB 0.18, 0.17, 0.16 | At 1 GiB: 0.14, 0.10, 0.10 |
| | The same after 25 s | 0.5 | 0.16, 0.21, 0.20; at 1 GiB 0.20, 0.21, 0.18 | At 1 GiB: 0.17, 0.18, 0.16 |
| | On 8 cores, in the 10th second | 0.5 | 0.24, **1.42**, **0.90**†; at 1 GiB -0.27† | |
| | On 8 cores, after 25 s | 0.5 | 0.31, **0.65**, **1.61**†; at 1 GiB **4.59**† | |
| `hog` | The worst service's misses against an equal split | 1 | 0.85, 0.79, 0.77 | 0.84, 0.83, 0.83 |
| `twins` | Misses from 30 s on, scattered loops | 55% | 38.9†, 38.1†, 38.2† | 37.3 |
| | The same, loops in order | 55% | 44.3†, 44.5†, 44.5† | 47.7 |
| | Reversals from 30 s on | 0 | 0†, 0†, 0† | 0 |
| `steady` | Cache moved an epoch | 0.1% | 0.000, 0.000, 0.016†, 0.020† | 0.001; at 64 GiB 0.028 |
| | Most reversals of a process in 10 minutes | 1 | 0, 0, **9**†, **15**† | 0; at 64 GiB **3** |
| | With `--undamped`: moved; reversals in one minute | | 1.2%†; 111† | 1.4%; 148 |
| `swinging` | Most reversals of a process a minute | 2 | 0.7†, 1.0† | 0.9; at 64 GiB 0.2 |
| | The same with `--undamped` | | | 107 |
| | Worst slowdown against an equal split | 1.05 | 1.02†, **1.056**† | 1.01; at 64 GiB 1.01 |
| `splits` | Services' slowdown against the best static split | 1.05 | 1.042, **1.066**†, **1.062**†; on 32 cores **1.060**† | 1.045, 1.043, 1.042 |
| | Their stall time against an equal split | 0.667 | 0.51, 0.62†, 0.60†; on 32 cores 0.58† | 0.51, 0.50, 0.49 |
| `curves` | Mean error from 1/4 to 4 times the quota, in points | 3 | 1.1, 1.8, 2.8, **3.3**† | 1.4, 1.4, 1.5 |

Misses are in bold:

- **`scans`** holds each service to its own run without scans, at the same time after its data is loaded. A young service's misses
  are mostly first touches, so one that is short of processor time is also less warm. The run that lost 1.09 points had done 57% of
  its work, while the hypervisor held the machine up; the one that lost 1.42 had done 15%. Quotas do not divide the processor.
- **`steady`** turned round only where other clusters started and stopped on its cores, so its load was not steady.
- **`swinging`** slowed a service with a hot set of 2.5 shares, in one run on overloaded cores. The cause was not traced.
- **`splits`**: the controller prices misses at their measured time. When that is long, more floors bind, and
  they keep frames that the best split at 50 µs gives to the largest hot sets. The run without a † had its cores
  to itself while the controller was measured.
- **`curves`** are in misses a second, so a change of pace counts as error. They are least exact at the corner of a hot set, by 4-8 points.
- **At 64 GiB**, with 100 GiB scans (`--cache 64G --pace 4`), a scattered loop's pass takes about four minutes, and its curve is
  unknown until it has made one.

Reading the curves and running the controller took under 1% of a core for 48 processes and 64 GiB, as CPU time in
the simulator. A real graph service with no reservation, filling a 34 MiB cache on a quiet machine, had an access p99 of 70 µs
(65-78) with probes and 69 µs (68-70) in a build without them, over four alternating runs. Probes added about 85 misses a
second, which is 0.5% of its time.

![Five services' quotas in the swinging case, on real processes](quotas.svg)

The plot is `scripts/plot-quotas` on two logs from `farfence bench quotas swinging --quota-log FILE`, one of them
`--undamped`.

## Replacement

`farfence bench quotas replacement`, real processes at a quota of 8 MiB, one seed. Sizes are in quotas. Exact LRU is
computed on the same pattern, and has the whole quota to use.

| Workload | Misses, % | Exact LRU |
|---|--:|--:|
| Zipf 0.8, 0.99 and 1.1, over 10 | 49.6, 28.7, 18.2 | 56.1, 33.1, 21.5 |
| Graph service, over 4 | 3.43 | 3.92 |
| Hot set of 0.7 and a 3% tail | 2.74 | 2.67 |
| Zipf 0.99, and every fourth touch a scan | 47.4 | 54.9 |
| Drifting hot set; jumping hot set | 8.9; 10.4 | 5.7; 5.8 |
| Scattered loops of 1.1 and 2 | 15.2, 54.9 | 100 |
| Loops in order of 1.1 and 2 | 21.4, 58.7 | 100 |

Moving hot sets miss 1.6 to 1.8 times as often as under LRU. The pager sees no hits, so a newly hot page usually misses twice before it is
told from a cold one.
