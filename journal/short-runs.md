# Read-ahead for column stores

**Problem.** DuckDB summed a table at a fifth of a flat scan's rate, and fetched 1.6 pages for each one used. We traced its faults with read-ahead off.
It reads blocks of 64 pages, 16 side by side, at no alignment, among about as many lone misses as there are blocks. Arrow reads 128 pages of every 160, in two halves.
Each such run restarted a stream's ramp, and the heads of neighbouring columns passed for streams with a stride.

[The second round](sweeps.md) replaced the regions and removed most of the waits described here.

Figures are from `scans.py` on a 32-vCPU AMD EPYC guest that ran nothing else, in GiB/s (pages fetched for each one used). Each cell is one run unless it has a range.
The same code differs by a third between runs.

## What each part gains

| Cumulative | DuckDB | pyarrow | Blocks of 256 KiB | Of 4 MiB |
|---|---|---|---|---|
| 0.3.0 | 0.49 (1.59) | 1.14 (1.05) | 0.21 (0.96) | 0.69 (1.50) |
| The shared pools | 0.38 (1.70) | 0.88 (1.03) | 0.19 (0.96) | 0.67 (1.51) |
| Runs fetched whole | 0.70 (1.08) | 1.93 (1.00) | 0.55 (1.04) | 1.13 (1.09) |
| Their order followed; two runs | 0.71-0.96 (1.11-1.16) | 1.61-2.02 (1.05) | 0.42-0.54 | 1.15-1.19 |
| The same, but a run's first page is read on demand, and not last | 1.09 (1.17) | 1.51 (1.00) | 0.39 (1.06) | 1.15 (1.10) |

Following the order gains nothing that these runs can show. In the simulator it takes the runs that a reader waits for from all of them to one in ten,
which should matter on a longer round trip; that was not timed. An hour later, with other changes to the pools and the link and on another guest,
256 KiB blocks made only 0.30-0.33. We did not find why.

## Wrong guesses

These were found in the simulator, and on replays of the two traces.

- **"Round a measured length to the middle of its last step."** A plan that falls short leaves tails, which were measured as short runs and kept it short. Lengths are rounded up, and only runs that begin with a jump count.
- **"Then learn the tails' lengths apart."** DuckDB's tails are mostly its next blocks, cut at random. That plan stayed short, and it missed 7-9% of its pages against 3-5%.
- **"An exact length needs no alignment."** One overshoot makes the next block's first miss late, so that one overshoots by more.
- **"Old streams die by themselves."** They caught blocks that began near their fronts, which kept them alive and wasted a fifth of a scan of 4 MiB blocks.
- **"Any process with many starts has runs."** So has a small loop, which then lost the part of itself that hits.

## Shapes that were not tuned on

| Shape | Streams alone | With runs |
|---|---|---|
| Polars | 0.73 (1.66) | 1.05 (1.00) |
| Blocks of 701 KiB | 0.23 (2.20) | 0.39 (1.16) |
| DuckDB, 8 threads, 3 columns of 12 | 0.39 (1.19) | 0.85 (1.26) |
| pyarrow, the same, in batches of 20,000 rows | 0.54 (2.39) | 0.97 (1.18) |

The worst gap was a loss. Arrow's batches of 4,096 rows are runs of eight pages, nearly in order, which one stream served well. With runs it fell
to under a third of that (on a busy machine). We had already built *regions*, and dropped them because DuckDB fetched 1.27 with them and was no faster (`65768fc`). They came back for very short runs.

| Batches of 4,096 rows | pyarrow | Polars |
|---|---|---|
| Streams alone | 0.90 (1.00) | 0.39 (1.24) |
| **Regions** | 0.47 (1.34) | 0.58 (1.16) |
| Regions that hand an upward sweep to a stream (`264287c`) | 0.66 (1.05) | 0.28 (1.88) |

Asking for four regions in a row before that (`2a27345`) still had Polars fetch 1.45. So pyarrow's smallest batches remain at half of their former rate.

## What bounds them now

A reader that sleeps for each run pays its whole latency: 0.5-0.8 ms for 256 KiB, and 3.3 ms for 4 MiB, where the link needs 0.09 and 1.4. During the larger, the host keeps
only two cores busy. Our reading, not tested, is that the bulk pool is staffed by its mean load, which a reader that waits holds down. DuckDB also waits for each lone miss.
In the simulator, runs of 20 to 220 pages at random fetch 1.2-1.4.
