# Baseline

Later speed is measured against the tag `baseline`, **`6e59850`**: the first commit at which the whole of `.ci/run` was seen
to pass on a fresh Debian 12, in 8 min 15 s. It already had the quota controller (`5ceb2d0`) and the early wake-up.

| `farfence bench speed --duration 2s`, three runs | Median (range) |
|---|---|
| Access p99 with hints | 41 µs (36-42), against a floor of 24 (19-27) |
| Access p99, unmodified | 70 µs (61-75), against a floor of 25 (25-26) |
| Random misses a second: four threads; batched | 33k (31-35); 122k (114-130) |
| Scans, GiB/s: forward; strided; rewriting | 1.76 (1.74-1.80); 0.60 (0.58-0.70); 0.44 (0.41-0.78) |

The machine and settings were as below. The rest of this entry is about an earlier candidate, `b7d2433`, which was measured
before any speed work. It was not tagged, because its tests did not pass on a fresh machine.

## Method

A fresh Debian 12 virtual machine that ran nothing else: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18.44. One host with a
128 MiB cache and three donors, all on that machine. The link is simulated: 3 µs each way and 25 Gbit/s, over loopback.
Each command ran once, with a fresh seed, so the spread is unknown. `make` took 85 s, with installing its packages.

## The demo

`make demo` then took 49 s. Each column is measured for 8 s.

| Graph service | Alone | Scans, fence off | Scans, fence on |
|---|---|---|---|
| Hit rate | 97.16% | 30.82% | 97.37% |
| Access p50 | 351 ns | 103 µs | 331 ns |
| Access p99 | 89.1 µs | 672 µs | 108 µs |
| Access p99.9 | 160 µs | 1.16 ms | 182 µs |
| Access p99, worst second | 121 µs | 803 µs | 120 µs |
| Miss p50 | 78.8 µs | 139 µs | 100 µs |
| Miss p99 | 203 µs | 737 µs | 266 µs |
| Query p99 | 496 µs | 9.8 s | 541 µs |
| Time below reservation | 0 | 8 s | 0 |
| Scans, GiB/s | | 2.00 | 1.27 |
| Wrong reads | 0 | 0 | 0 |
| Cores, host daemon | 1.05 | 8.33 | 6.98 |
| Cores, donors | 2.28 | 6.99 | 5.99 |

## Speed

```sh
build/bin/farfence bench speed --duration 2s --only floor hinted unmodified hinted-scans unmodified-scans random batched
build/bin/farfence bench speed --duration 2s --only forward forward-100g backward columns strided rewrite
```

Three of the 18 targets are met. Cores are the daemons'.

| Row | Measure | Result | Against | Ratio | Target | Cores |
|---|---|---|---|---|---|---|
| `hinted` | Access p99, 97.0% hits | 95.2 µs | Floor, 20.7 µs | 4.59 | ≤ 1.15 | 3.02 |
| `unmodified` | Access p99, 97.2% hits | 105 µs | Floor, 32.3 µs | 3.27 | ≤ 1.50 | 3.24 |
| `hinted-scans` | Access p99 | 112 µs | Alone, 95.2 µs | 1.17 | ≤ 1.25, met | 12.40 |
| | Miss p99 | 868 µs | Alone, 246 µs | 3.53 | ≤ 1.50 | |
| | Query p99 | 1.38 ms | Alone, 565 µs | 2.43 | ≤ 1.50 | |
| | Scan rate | 1.36 GiB/s | Link, 2.91 GiB/s | 0.47 | ≥ 0.50 | |
| `unmodified-scans` | Access p99 | 152 µs | Alone, 105 µs | 1.44 | ≤ 1.25 | 12.66 |
| | Miss p99 | 795 µs | Alone, 240 µs | 3.32 | ≤ 1.50 | |
| | Query p99 | 2 ms | Alone, 573 µs | 3.49 | ≤ 1.50 | |
| | Scan rate | 1.33 GiB/s | Link, 2.91 GiB/s | 0.46 | ≥ 0.50 | |
| `random` | Misses | 29.1k/s | Goal, 100k/s | 0.29 | ≥ 1.00 | 3.65 |
| `batched` | Misses | 85.4k/s | Goal, 400k/s | 0.21 | ≥ 1.00 | 4.15 |
| `forward` | Scan rate | 1.85 GiB/s | Link, 2.91 GiB/s | 0.63 | ≥ 0.90 | 5.71 |
| `forward-100g` | Scan rate | 1.52 GiB/s | Link, 11.64 GiB/s | 0.13 | ≥ 0.43 | 4.57 |
| `backward` | Scan rate | 1.93 GiB/s | Link, 2.91 GiB/s | 0.66 | ≥ 0.60, met | 5.72 |
| `columns` | Scan rate | 1.89 GiB/s | Link, 2.91 GiB/s | 0.65 | ≥ 0.60, met | 6.28 |
| `strided` | Scan rate | 0.51 GiB/s | Link, 2.91 GiB/s | 0.18 | ≥ 0.25 | 3.02 |
| `rewrite` | Scan rate | 0.70 GiB/s | Link, 2.91 GiB/s | 0.24 | ≥ 0.40 | 6.40 |

During the first command the vCPUs waited 5.1 s in all for the physical machine, against 0.3 s during the demo. That
may be why the tails beside scans are longer here than there.

## Why that candidate failed

| Stage of `.ci/run` | Time | Result |
|---|---|---|
| Unit | 53 s | All 12 programs passed |
| System | 208 s | 615 passed. Nine failed for want of `nft`, which the list of packages lacked until `eed073a` |
| Sanitizers | Over 190 s | Unfinished when the run was stopped at 460 s. `10f3922` shortens this stage |
| Fuzzers, lint | | Not reached |

The journal also lacked the research on allocation, which came with `f0521c6`.
