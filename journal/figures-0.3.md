# The figures of 0.3.0

This is what the manual gave for 0.3.0, from a faster guest than the one that 0.4.0 was measured on. Swap over NBD, the other scan orders, batched hints and the idle costs
were not measured again. [The manual](../docs/performance.md) has today's figures.

## Method

One virtual machine that ran nothing else: 32 AMD EPYC vCPUs. Host and donors share it, and talk over
loopback through a **simulated** link that adds 3 µs each way and carries 25 Gbit/s. No network card and no bare metal
was measured. Settings are the defaults: two copies, sealing, eviction in steady state, 5% writes, every value checked.
No run read a wrong value. [benchmarks.md](../docs/benchmarks.md) defines each figure.

```sh
build/bin/farfence bench speed --duration 2s
build/bin/farfence bench failure
build/bin/farfence bench demo
taskset -c 0,1 build/bin/farfence bench speed --duration 2s --only unmodified unmodified-scans forward
scripts/swap-over-nbd 38M build/bin/farfence bench workload graph --size 128M --rate 1500 --warm-up 8 --duration 3s
scripts/swap-over-nbd 128M build/bin/farfence bench workload scan --size 256M --duration 2s
```

Cells are the median and range of three runs with fresh seeds, unless stated. The [baseline](baseline.md) and the current code
ran alternately. Cores are those that farfence burnt. Missed targets are in bold.

Latencies depend on the hypervisor's other tenants. The tables of misses and of neighbours are from quiet runs. Seven runs in which it was
contended gave a p99 access of 44-66 µs unmodified, 30-49 with `farfence_fetch` and 27-45 with `farfence_read`, query p99s of up to 37 ms
beside scans, and rewriting scans of as little as 0.72 GiB/s.

## Misses

| Measure | Now | Cores | Baseline | Floor | Swap over NBD | Target |
|---|---|--:|---|---|---|---|
| p99 access at 97% hits, unmodified, µs | **40** (37-41) | 4.2 | 71 (68-77) | 23 (23-26) | 307 (299-324) | 1.5x the floor; it is 1.54-1.78x |
| The same with `farfence_fetch` | **32** (28-32) | 4.1 | 39 (38-40) | 19 | | 1.15x; it is 1.50-1.68x |
| The same with `farfence_read` | **27** (26-28) | 4.1 | | 19 | | 1.15x; it is 1.33-1.49x |
| Random misses, 4 threads, thousands a second | **40** (39-41) | 9.9 | 32 (31-36) | | | 100 |
| The same, one thread with batched hints | **152** (152-159) | 8.8 | 124 (120-128) | | | 400 |
| The same with `farfence_prefetch` | **233** (225-241) | 9.4 | | | | 400 |

An unmodified service that sleeps between queries, instead of spinning, has a p99 of 49 µs (45-52). Swap over NBD goes through a loop device
and FUSE, which real NBD would not, keeps one copy, and was given 1,500 queries a second instead of 5,000.

What bounds them:

- **Latency.** This p99 is about the 70th percentile of misses, while the floor is a median with hot caches and no sealing. The
  [round trip](round-trip.md) alone takes 24 µs there: 11 in the kernel's sockets, 7.6 on the link and 2.2 in ciphers.
  So 15 µs is out of reach on these sockets. A [pointer fault](fault-latency.md) adds the fault, the mapping and the wake-up.
- **Four threads.** Each miss takes about 90 µs, where one thread's takes 40. With every thread pinned, another machine made 90,000 a
  second, so the scheduler's placement is the likely bound.
- **Batches.** A blocking batch of 64 pages needs 70 µs of the link, two round trips and its check, and the target allows 140 µs.
  With prefetching, the process's [one evictor](scan-pipeline.md#batched-hints) is the bound.

![Latencies of the graph service](latency.svg)

The plot is `scripts/plot-latency journal/latency.csv`, from the medians of these runs.

## Beside neighbours

Each figure is a multiple of the service's own, alone, in the same run.

| Service | Neighbours | Access p99 (1.25x) | Miss p99 (1.5x) | Query p99 (1.5x) | Cores |
|---|---|---|---|---|--:|
| Hinted | Two scans, 1.7 GiB/s | **1.35** (1.33-1.55) | 1.27 (1.21-1.59) | 1.43 (1.29-1.58) | 17.9 |
| Unmodified | The same | **1.53** (1.40-1.58) | 1.45 (1.18-1.94) | **1.58** (1.24-2.19) | 18.5 |
| Hinted | 64 faulting threads | | 1.06 (1.05-1.27) | 1.03 (1.03-1.24) | 9.6 |
| Unmodified | The same | | 1.24 (1.20-1.49) | 1.35 (1.12-1.51) | 9.7 |

Beside the scans, access p99 is 44 µs hinted and 57 µs unmodified, where the baseline has 55 and 93 with slower scans. About 5 µs of the
rise is waiting behind bulk messages. The rest stays with no link in the way; shared caches and sibling threads are the likely cause.

| `make demo`: graph service | Alone | Scans, fence off | Scans, fence on |
|---|--:|--:|--:|
| Hit rate, % | 97.3 | 30 (28-33) | 97.3 (97.2-97.4) |
| Access p99, µs | 41 (38-41) | 598 (430-631) | 57 (57-59) |
| Query p99, ms | 0.22 (0.20-0.22) | 9,700 (9,500-9,900) | 0.34 (0.31-0.34) |

## Scans

| Order | GiB/s | Cores | Baseline | Target |
|---|---|--:|---|--:|
| Forward | 2.75 (2.74-2.79) | 6.9 | 1.86 (1.80-1.97) | 2.62 |
| Forward, at 100 Gbit/s | **3.95** (3.66-4.06) | 9.4 | 1.84 (1.80-1.85) | 5 |
| Backward | 2.72 (2.69-2.76) | 7.1 | 1.91 (1.85-1.92) | 1.75 |
| Four columns | 2.46 (2.46-2.48) | 6.2 | 2.02 (1.92-2.19) | 1.75 |
| Strided | 1.40 (1.34-1.43) | 6.4 | 0.65 (0.62-0.68) | 0.73 |
| Rewriting | 1.24 (1.23-1.26) | 10.2 | 0.69 (0.67-0.86) | 1.16 |

Swap over NBD scans at 0.08 GiB/s (one run). At 100 Gbit/s the kernel bounds a scan: mapping and dropping small pages, with no network at
all, gives 4.6-5.5 GiB/s. [Huge pages](scan-pipeline.md#huge-pages) are faster, but could lose a write.

## Failures

A graph service and two rewriting scans hold 3 GiB on four donors. No run lost a page.

| Measure | Donor paused | Cut off | Killed | A second killed | Target |
|---|---|---|---|---|--:|
| Longest read, ms | 3.3 (2.2-6.1) | 2.8 (2.5-2.8) | 2.3 (1.2-4.2) | 2.0 (1.5-2.1) | 10 |
| Longest write, ms | 63 (57-63) | 70 (66-90) | 68 (61-88) | 55 (55-64) | 250 |
| Graph p99 in the worst second, against steady | 1.03 (1.02-1.08) | 1.07 (1.03-1.08) | 1.13 (1.08-1.26) | 1.19 (1.14-1.53) | 2 |
| Back to two copies, s | 2.7 | 2.7 | 4.1 | 4.6 (4.6-5.1) | 15 |

In six runs, a new 256 MiB reservation takes 96 ms (72-**112**) from clean pages, against a target of 100, and **265** ms (244-269) from dirty ones,
where the link needs 170. Both include 10 ms to start `farfence run`. Each run of dirty pages costs a TLB flush and a copy.

## Short of cores

| Case | Access p99, µs | Query p99, ms | Scans, GiB/s | Baseline: the same three |
|---|---|---|---|---|
| 48 processes on 32 cores: 24 services, 12 scans, 12 random readers | 197 (186-211) | 46 (18-122) | 0.56 (0.55-0.60) | 475; 2,000; 0.73 |
| Two cores for program, host and three donors: the service alone | 180 (158-184) | 1.2 (1.1-1.4) | | 130; 1.2 |
| The same beside two scans | 182 (145-184) | 4.4 (4.4-7.8) | 0.21 (0.19-0.24) | 233; 1,600; 0.31 |
| The same, one scan alone | | | 0.92 (0.89-1.01) | 0.76 |

The threads that serve a service's misses [come before bulk work](crowded-hosts.md), so the scans pay. Programs keep their own
priorities. Nothing spins on a machine of under four cores. There the service alone has a longer
p99 access than at the baseline, which spun.

## Everything else

`farfence status` answers in 16 ms, or 29 ms with 40 donors and 48 programs. Idle, a donor uses 0.07% of a core, and a host 0.2%, or 0.5%
with 48 programs. [programs.md](../docs/programs.md#slowdown) has the cost of starting a program and of its memory calls, and the slowdown of real programs.
