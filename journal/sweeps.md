# Column scans, second round: sweeps, and the wait for a run

**Problem.** After [the first round](short-runs.md) a reader still waited for every run, and Arrow's batches of 4,096 rows had fallen to half of their rate in 0.3.0.

Figures are from an 8-core Zen 5 guest that also held the program and three donors. Its hypervisor was busy, and the same code differed by a factor of two from one
quarter of an hour to the next. So we timed a change by switching it on and off at random every 75 ms within one run, and counting the pages mapped. Policies were compared by replaying
the scanners' faults, traced with read-ahead off, in the cache simulator. [Another entry](figures-not-repeated.md#column-scans) has the final figures.

## Following a sweep

Following the order of runs did engage, but it leaves each run's first page to a miss. Small Arrow batches so took a miss for every eight pages.
Yet each scanner that we traced goes through its memory 2 MiB at a time, and only the order within those regions is wild.

So regions are now guessed ahead, and fetched but for one page drawn at random. That page's miss asks for more, and is also a fair sample of how much is used.
One course is *upwards through all that is stored*, which suits Arrow and Polars (97% used). DuckDB uses 79%, since old buffers lie between its blocks.
It needs the other course, *the regions and pages of the last pass*, and so gains nothing on its first.

| Replays: pages fetched for each used, and % missed | DuckDB | Arrow, 4,096 rows |
|---|---|---|
| A first pass, mostly by runs | 1.16, 8.1 | 1.03, 2.7 |
| Later passes | 1.12, 1.1 | 0.96, 0.5 |
| The same, if a page that is missed by itself after the scan has passed it does not stay | 0.03 and 0.5 more | The same |
| If the upward course starts after 20 true guesses, not 40 | 0.08 and 1.4 more | No worse |
| If stray visits stay in the course (before `2932250`) | 0.03 more fetched | The same |

The last three rows were each compared with the code of their moment.

### Wrong guesses

- **"Any run can start a guess."** Lone misses in the heap then failed so many that nothing was followed. A region is only watched until its own marker is hit.
- **"DuckDB reads only its columns."** Now and then one thread walks the headers of thousands of blocks, a miss at a time, while the others wait. Those pages now stay.
- **"A scout that comes back proves a loop."** In a random order a third do. The loop then displaced the interpreter's pages, whose misses spoiled the runs' lengths.
  A larger debit for such misses (`dccd149`) did no better than asking for three scouts in a row.
- **"Frames can be held for as long as runs go on."** A JVM that had marked its heap once kept a quarter of its quota for regions that it had passed (`1ea12ac`).
- **"Strict evidence is safe."** Polars gives each column of small chunks a thread, and they drift apart unless their regions are fetched. It fell from 0.72 to 0.21 GiB/s, so tiny runs need less (`de1bc8d`).

## One block of 256 KiB

| Step, µs | Bound | A typical block before | After |
|---|--:|--:|--:|
| From the fault's report to the requests | 5 | 75 | 8 |
| To the donor's first read | 10 | 50 | 15 |
| To the last page's mapping | 84 on the link, 20 before it and 35 after | 300 | 170-185 |
| Waking the reader, its reading, and its next fault | 50 | 200 | 100 |
| Sum | 205, or 1.2 GiB/s | 625 | 300 |

These are read from timelines, on the busy hypervisor. Each block woke five sleeping threads in turn, at 30-100 µs each and sometimes a millisecond. Eviction was never on the path.

| One thing taken out, on a calm hypervisor | GiB/s (±0.03) | Host's cores for each |
|---|--:|--:|
| **Nothing** | 1.15 | 2.1 |
| The worker that takes the fault asks for the run | 0.82 | 2.8 |
| An idle worker takes replies from its socket | 0.94 | 2.6 |
| The donor's bulk thread spins for 500 µs | 1.04 | 2.4 |
| The second poller | 0.98 | 1.5 |

So 1.0 GiB/s and 1.5 cores exclude each other, narrowly, and we chose the rate. Donors also used to spin for 10 ms after each of a scan's rare misses. Without that, small Arrow batches went from 1.87 to 2.15 GiB/s on these eight cores.

These were other values of a constant, or a line or two, and gained nothing that we could measure: messages of 8 or 11 pages, one donor for the whole run, the donor's urgent socket,
waking the reader before the last message, and more, fewer or longer-lingering bulk workers. Guessing ten regions ahead gained about 6% for Arrow, but DuckDB fetched more.

The injected link starts a message's delay when its receiver reads the socket, so a busy worker waits longer than on a real link. Timing it from its arrival (`ad41bc1`) took these blocks
from 0.55 to 0.63 GiB/s in one run, and changed little in another. But a late reader then booked the link in the past, which spared services 2 µs of queueing, so it was taken back.
The "after" column above, and some trials of constants, still had it.

## Shapes that were not tuned on

One run each, in turn with the code before these changes. GiB/s (pages fetched for each one used).

| Shape | Before | First pass | Later passes |
|---|---|--:|---|
| DataFusion | 1.63 (1.02) | 1.49 | 1.51 (1.04) |
| DuckDB, 3,000 MiB in a twentieth, 7 columns, 3 threads | 0.37 (1.15) | 0.36 | 0.78 (1.19) |
| pyarrow, 1,000 MiB in 40, 10,000 rows, 2 threads; two runs | 0.77 (1.04) | 0.23, 0.47 | 0.53, 1.04 (1.04) |
| Blocks of 256 KiB in the same order on each pass | 0.77 (1.01) | 0.45 | 0.89 (1.00) |

We had replayed traces of these while choosing constants:

| Shape | Before | First pass | Later passes |
|---|---|--:|---|
| Polars | 1.39 (1.01) | 1.04 | 1.79 (1.00) |
| Polars, 4,096 rows; two runs | 0.72 (1.01) | 0.23, 1.08 | 1.11, 1.32 (1.02, 0.98) |
| Blocks of 701 KiB | 0.48 (1.06) | 0.66 | 0.69 (1.01) |
| DuckDB, 8 threads, 3 columns of 12 | 0.40 (1.18) | 0.41 | 0.56 (1.18) |
| pyarrow, the same, in batches of 20,000 rows; two runs | 0.90 (1.16) | 0.35 | 0.71, 0.78 (1.20) |

The last row looked like a loss, but not in three later pairs of runs on 32 vCPUs: 0.95, 1.26 and 1.10 before, and 0.93, 1.22 and 1.96 after.

Polars' small chunks were one. Its threads drifted apart before six guesses had come true, and each false start doubled the number needed. Two are now enough at first (`d6ea1ab`).

| Polars, 4,096 rows, GiB/s | 32 vCPUs | Eight cores, six columns and threads |
|---|---|---|
| Before these changes | 0.79, 0.72, 0.66 | |
| Six true guesses | 0.30, 0.31, 0.32 | 0.31, 0.39, 0.33 |
| **Two** | 1.59, 1.34, 1.60 | 1.62, 1.48, 0.30, 1.51 |
| One | | 0.34 |

So a run can still lose its sweep for good. With less doubling, a scan of some of the columns fetched 1.28 pages for each in the simulator.

## What bounds them now

- **DuckDB** fetched 2.1-2.5 GiB/s while it was followed on a calm hypervisor, and summed at 1.9-2.0. Its header walks and its first pass wait for single misses. The last pass's pages
  include what was fetched past the ends of runs, about an eighth, and nothing unlearns that. With wrong guesses of order it fetches 1.14-1.26 pages for each one used.
- **A block of 4 MiB** took 2.7 ms at best. A flat scan in the same minutes needed 1.7 ms for as much, where the link needs 1.35. The reader takes 0.3 ms, and the rest is waking workers
  and measuring runs. At the link's rate the bound would be about 2.2 GiB/s.
  A later trace on eight cores gave 2.2-2.3 ms: the requests take 1.25, the last page is mapped 0.3-0.7 later, and the reader takes 0.3. One block in 13 is measured, and takes 4 ms.
  Waking the reader at three quarters, or having donors spin meanwhile, gained nothing on 32 vCPUs (1.09-1.32 and 1.21-1.39 GiB/s, against 1.17-1.34).
- **Cores.** A flat scan alone took 1.5 for each GiB/s when calm, and 2.0 when not. Its profile is flat: waking and sleeping 15%, the cipher 9%, receiving 9%, spinning for the partition's lock 7% and for the page table's 5%,
  and most of the rest is the kernel's mapping. A column scan misses often enough to keep pollers awake as well.
