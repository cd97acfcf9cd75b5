# Figures that 0.7.0 did not measure again

The manual had these until 0.7.0, and no other entry has them whole. [The figures of 0.6.0](figures-0.6.md) have the rest: stores, one donor, `bench failure`, other neighbours, hints, a thousand threads and stalls in `fork`.
Each is from a guest with 32 AMD EPYC vCPUs, over a **simulated** link of 3 µs and 25 Gbit/s. Cells are the range of three runs, unless stated. Missed targets are in bold.

## Real frames

These are 0.6.0's, on [the second machine](figures-0.6.md#the-second-machine), with services of 64 MiB beside scans. Small frames lengthen the queries' tail.

| `--mtu` | Access p99, µs | Query p99, ms | Scans, GiB/s |
|---|--:|--:|--:|
| None: loopback | 46-58 | 0.45-0.77 | 1.57 |
| 9000 | 59-63 | 0.71-1.3 | 1.55 |
| 1500 | 67-72 | 1.0-2.7 | 1.38-1.43 |

## Column scans

These are 0.6.0's, from [`scans.py --passes 3`](../docs/benchmarks.md#column-scans) on the second machine, with a tenth of the table local. Rates are in GiB/s. [The journal](sweeps.md) has the bounds.

| Scan | Later passes | Target | First pass | Native | Fetched for each used (1.15) | Host's cores per GiB/s (1.0) |
|---|--:|--:|--:|--:|--:|--:|
| DuckDB | **1.07**-2.03 | 1.5 | 0.72-1.03 | 17-26 | **1.24-1.26** | **2.9-3.7** |
| pyarrow | 2.26-2.77 | 1.5 | 1.48-2.05 | 44-53 | 0.99 | **1.7-2.3** |
| Polars | **0.80**-2.61 | 1.5 | 0.78-1.41 | 38-49 | 1.05-**1.56** | **2.3-3.5** |
| Shuffled blocks of 256 KiB | **0.50**-1.25 | 1.0 | 0.51-1.05 | 11-18 | 0.99-1.01 | **2.7-4.3** |
| Shuffled blocks of 4 MiB, measured once | **1.91**-2.02 | 2.0 | 1.69 | 24 | 1.01 | **1.4** |

## Two cores

Measured once on 0.6.0 with everything on two cores, a service's access p99 was 170 µs, and 193 beside two scans. Its query p99 rose from 1.4 to **4.5** ms. One scan alone read 0.92 GiB/s.

## Settling quotas

These are 0.6.0's, simulated with three seeds: `build/tests/cache-sim settling --cache 24G --settle 20 --seconds 120`. Four services of 6 to 11 GiB, with no reservation, start beside two jobs.

| Seconds until | After they have loaded | After one's hot set moves and triples |
|---|--:|--:|
| Quotas are steady, within 2% of the cache | 43-48 | 5 |
| All miss under 5% | 8 | 17-19 |
| Hit rates are steady, within a point | 18-19 | 58-63 |

A quota that has just changed direction can take a minute longer.

## A graph in Valkey

Measured once on 0.6.0 with a graph of 512 MiB, Valkey answered 71% of its native queries, and its p99 was **2.03** times native.
Scans made that p99 **1.4** times as long, against a target of 1.25, and `BGSAVE` **6.9** times, against 3. The save took 1.4 times as long as natively.
