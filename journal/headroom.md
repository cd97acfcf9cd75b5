# One headroom for each run

## The problem

Pins, locks and copies after `fork` each had a bound of their own, and none of them asked the cgroup. Six known bugs came of that: programs were killed by the kernel or by the daemon, or crawled.

## What was chosen

Each run has one amount beyond its quota. Its overdraft, its locks, what its forks may leave unpaid, and its children's frames beyond the limit are all measured against that.
Each cgroup has one counter of the memory that it was last seen to have free. Every page that comes without a frame takes from it: an overdraft, or a parent's copy. The next look at the cgroup, at most 50 ms later when it is nearly full, sets it afresh.
So nobody has to work out which pages are still shared.

| Option | Verdict |
|---|---|
| Set a stated headroom aside, as a reservation is | Not built. A snapshot needs its whole heap for some seconds. If that were never lent, the store might as well be local |
| **Admit it as a reservation is, and lend it until it is needed** | Kept. It comes at the link's pace, which a snapshot can afford |
| Bound pins by the run's part of its cgroup | [Tried earlier](bugs/pinner-gets-a-reserved-neighbour-killed.md), and it killed a service in a half-empty cgroup |
| Protect every parent's pages, so that no `fork` need wait | Not built. It would close `parent-rewrites-outgrow-the-overdraft`, but every service that starts a helper would pay a fault for each dirty page |
| **Protect them only if the cgroup could not hold them twice** | Kept. There the alternative is a kill |
| Make `fork` wait until the child has given up what does not fit | Not built. It stalls a service for seconds, though most write far more slowly than the link |
| Drop the guesses about launchers and pins, now that users can say | Not done, since 0.5.0's manual promises both |

The uses are bounded one by one, and not as a sum. A child that had taken all the headroom would otherwise leave its parent none for a stalled read.

## What rationing costs

A service with 256 MiB of dirty pages forked a child that exited at once, and then rewrote its pages. These are three runs each, on ten cores of a busy machine.

| Its cgroup | `fork`, ms | The rewrite, ms |
|---|--:|--:|
| Holds them twice | 13-27 | 61-81 |
| Does not. As first built, each page kept its protection until it was written | 32-39 | 4,900-5,900 |
| **Does not. Once the child has gone, a write frees the 512 KiB around it** | 29-42 | 97-104 |

So while a child still has the pages, each first write costs about 80 µs there.

## Snapshots

`bench store valkey-server --only snapshot` has a quarter local, the limit at the reservation, and 3,000 queries a second, over the simulated link. Each row is one run on ten cores of a busy machine.
The targets are three times native for the save, and three times the steady p99. The floor is the native time, since the link needs a tenth of a second for these heaps.

| Data | The child has | Save, s | Of native | Query p99, ms | Of steady | The twin's p99, ms |
|---|---|--:|--:|--:|--:|--:|
| Graph, 256 MiB | The common headroom, about 72 MiB | Over 15 | Over 11.9 | 4.5 | 2.4 | 6.2 |
| Graph, 256 MiB | Headroom for the heap | 3.5 | 2.8 | 12.8 | 8.5 | 1.2 |
| Graph, 384 MiB | The same | 4.3 | 2.3 | 6.1 | 4.8 | 2.8 |
| Mix, 384 MiB | The same | 4.9 | 2.7 | 4.9 | 12.0 | 11.0 |
| Mix, 512 MiB | The same | 6.5 | 2.4 | 3.9 | 1.6 | 5.4 |
| Graph, 384 MiB | **And 16 pages for each miss** | 2.5 | 1.2 | 17.8 | 14.1 | 1.2 |
| Mix, 384 MiB | **The same** | 2.6 | 1.3 | 4.9 | 4.2 | 15.7 |

The child visits keys in the order of their hashes, so it misses for nearly each key unless nearly all pages stay. With room for them it missed once for each page, one at a time, which was half of its time. Blocks remove most of that.

On a full host the child gets its frames only as a neighbour writes pages back, and evicts meanwhile. With blocks, a heap of 14,500 pages then took 59,000 to 278,000 fetches on a loaded machine.
So blocks now pause for a second after each eviction, which gave 17,000 to 62,000. The last two rows are from before that. The test first had such a neighbour, and so timed the link. Only the simulated test has one now.

**The p99 misses its target.** In the graph's trace at 384 MiB, 132 of the 155 queries that took over 4 ms arrived in the first 60 ms. The `fork` stops a server of one thread for 20 to 40 ms, which is about 1% of such a save.
So a quicker save has a worse p99 for the same stall, though that row was not traced. The mix has more slow queries between 0.1 and 0.6 s, probably while donors copy each extent for its first write.
Neither cause is the cache's.

Before blocks, old and new were also run in turn, three times each, on another machine whose processors were contended. The runs were cut off too early.
At 640 MiB the mix was unfinished after 15 s in all six, which was 2.7 to 3.3 times native. Its p99 was 3.6-63 ms before and 3.5-13 after. At 768 MiB one new run of the graph got to its end, in 2.55 times native.
Nothing was measured at 1.5 GiB, or beside jobs.

## The ledger

`Member` has 24 fields, where it had 28. A child's shared pages are now just debt that is in its grace, and the roles of launchers have left the ledger.
Its folder has about as many lines as before, but these now include the stated headroom, locks and [resizing](live-settings.md).

A second reading, field by field, found only one that nothing read. Headroom gave pins, locks and copies one bound, but each must still be counted in its own way.
The guesses about owners and pins could go only with the promises of 0.5.0's manual.

## Without stated headroom

One later run of the mix at 256 MiB, with `--headroom 0` on ten cores, saved in 9.5 s, which is 7.8 times native. Its query p99 was no higher than the steady one.
Its 224,000 keys natively take 5.5 µs each, and here 42, or about one miss more. Three times native allows a third of a miss for each key, which a child with a quarter of the heap cannot reach in the order of hashes. So nothing was changed.
