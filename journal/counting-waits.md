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
