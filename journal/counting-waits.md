# Every wait is counted

## The problem

A service was thousands of times slower than natively, with a stall of 0 and a slowdown of 1.0, because only misses were timed. And `explain` scaled its table by long waits, but not its advice.

## The kinds

| Kind | How it is timed |
|---|---|
| `miss` | As before ([waits.md](waits.md)) |
| `first_touch`, `first_write`, `recall` | The time for which the fault was unread or kept, plus 10 µs if its thread spins and 20 if it sleeps |
| `call` | By the process, around each call to the daemon and each errand for the evictor |

The two constants are no measurement of the present machine. The daemon sees neither end of a fault, and the kernel keeps no account of a thread's sleep in one. Here 1,959 first touches of a spinning thread added 20 to 40 ms.
Waits for another thread's memory call, and the interrupts that eviction causes, are still not counted.

## The slowdown

It is one plus waiting over running. Waiting now has every kind. First writes and recalls are taken to fall with the misses, and first touches and calls to stay at any size. The advice is for the part that cache removes, and uses the table's curve.

Running was all processor time less the timed stall, and at least a quarter of that stall. But under heavy paging nearly all processor time is the kernel's, for faults and eviction: `sort` had 0.8 s of user time and 6.8 of the kernel's, against 0.6 in all natively.
So `explain` now takes user time, or the part of one thread that is not waiting if that is more. The controller's own measure is unchanged.

`tests/programs/real/slowdown.py --explain --most-mib 256` checks it against the clock. The new measure has not been checked yet, and by these runs' counts it will miss a quarter for the JVM and fio, whose threads run and wait side by side. With the old measure, on twelve cores of a loaded machine, one run each:

| Program | By the clock | By `explain` |
|---|--:|--:|
| Redis | 6.9 | 4.7 |
| `sort` | 37 | 6.0 |
| JVM | 18 | 4.7 |
| SQLite | 3.6 | 1.4 |
| fio | 2.2 | 1.9 |

## The trip is measured

Against a thread's own clock, the count above was 55-70% of a spinning thread's wait, and 20-50% of a sleeping one's. An idle virtual CPU takes from 30 to over 200 µs to wake, so no constant would do.

| Way to see the rest | Verdict |
|---|---|
| `schedstat` | It leaves out the waking of an idle CPU |
| A perf event on every CPU | It would cost every program on the machine |
| The handler's own time, and a constant for the signal | Dropped. A nudge alone took 21 µs here, where we had guessed 6 |
| **A spinning thread notes when it leaves the handler, and perf events time one sleeping thread of each process** | Kept. Twice a second, each fault's *trip* is set so that the count matches those |

In twelve cases of rare and frequent misses, writes and first touches, the count was then 62-120% of the thread's clock, and 81-120% in all but one. Eviction's interrupts and cold CPU caches still go uncounted.
The timer's own cost was not measured.

`explain` now uses a run's own waits, and an ended run's curve is moved to meet their sum. User time turned out to take in part of each wait: igraph had 1.85 s, against 0.85 natively. So a run that seems to have under 1.25 threads is taken to have one.

Each program had 96 MiB of data and half of that as its limit, and ran once for each column. Cells are `explain`'s slowdown over the clock's. The first and last columns had four cores for the whole cluster, the last beside a full test run, and the middle one ten.

| Program | By the clock | Measured trips alone | And the run's own sums | And the moved curve |
|---|--:|--:|--:|--:|
| igraph | 4.7-7.5 | 0.58 | 0.77 | 0.64 |
| Redis | 8.1-16 | 0.19 | 0.31 | 1.00 |
| numpy | 2.5-6.0 | 0.71 | 0.80 | 1.17 |
| JVM | 23-31 | 0.86 | 0.65 | 0.56 |
| `sort` | 38-39 | 0.19 | 0.19 | 0.17 |
| SQLite | 3.5-8.0 | 0.45 | 0.94 | 0.64 |
| fio | 1.4-2.9 | 1.54 | 5.6 | 6.7 |
| stress-ng `vm` | 4.6-9.8 | 0.72 | 0.87 | 1.22 |
| stress-ng `mremap` | 3.7-4.0 | 0.37 | | 0.38 |
| stress-ng `malloc` | 6.4-14 | 0.42 | 0.83 | 0.26 |

The target of a quarter is missed: five of nine met it on ten cores, and three of ten on four. The waits themselves are now close, since for igraph, Redis, numpy, `sort` and SQLite they were within about a tenth of the time lost, on ten cores. What is wrong is the time spent running.

- At a slowdown of 38, a thread runs for under 3% of the time, so an error of a tenth in its waits makes the answer several times too low.
- fio's sixteen threads wait for a disk natively too, and nothing tells us so.
- Waits for a core, and the thread's own work in `mremap`, are not counted.
