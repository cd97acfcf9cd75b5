# Two cures for services' misses, and compression: none was kept

**Problem.** A miss avoided beats a fast one. How far is [the policy](replacement.md) from what is possible on real stores?

All figures are **simulated**: the shipped policy at 4,096 frames, one seed, over the last two thirds of each trace. The stores' traces are
of `bench store --size 64M` with *h* at 1/2000, taken as the misses of a first-in-first-out cache of a tenth, without read-ahead. So their
percentages are of those 472,000 and 334,000 misses, and not of all touches. They are short, and the policy is still learning at their ends.
The cures were switches in a scratch build, and were not committed.

| Misses, % | memcached | Redis | Built-in graph | Zipf 0.99 | Drifting | Jumping | Loop of 1.1 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Exact LRU | 6.39 | 5.04 | 3.88 | 31.0 | 5.6 | 5.7 | 100 |
| Best static choice, with hindsight | 3.67 | 2.60 | 2.43 | 22.3 | 82 | 82 | 9.1 |
| The same, chosen on the first third | 4.28 | 3.45 | 2.51 | 23.0 | 100 | 100 | 9.1 |
| **Shipped** | 6.17 | 5.77 | 3.35 | 26.7 | 9.0 | 10.2 | 14.8 |
| Each page's mean absence, exactly | 5.92 | 5.40 | 3.09 | 25.6 | 9.0 | 10.2 | 14.9 |
| The same, admitting more readily | 5.98 | 5.46 | 2.86 | 24.7 | 9.0 | 10.3 | 25.7 |
| The same in one byte, from ghosts' ages | 6.43 | 6.02 | 3.04 | 25.3 | 9.0 | 10.3 | 14.8 |
| No lives while misses come twice as fast as usual | 6.17 | 5.77 | 3.35 | 26.7 | 9.0 | 9.3 | 14.8 |

The static choices see every hit, which the daemon cannot.

## Remembering more than the last absence

Admission and lives rest on one absence, which is a noisy sample of a page's rate. Our first try counted each page's misses instead.
That was worse everywhere (memcached 6.9-10.3), because a hot page misses only once for each time that it is evicted, and a lukewarm one more often.

Averaging the absences works. It saves the stores 4-6% of their misses, for 8 or more bytes on every page ever touched, where the policy has two.
The form that fits a byte saves the built-in graph 9%, and costs both real stores up to 10% in each of 13 settings. So the cheap form helps only our own benchmark.

## Noticing that the hot set has moved

Revoking lives during a surge of misses saves 8% on a jumping set, and nothing on a drifting one, which has no surge. A real service's
load surges by itself, and would lose its lives just when it is busiest. The simulated services have no such bursts, so the table flatters it.
Moving sets stay at 1.6-1.8 times LRU.

## Holding cold pages compressed

Every seventh page of the natively loaded programs, compressed one by one with LZ4, shrank 1.58 times for memcached, 1.57 for Redis and not at all for the
built-in graph. Their graphs are generated, with scattered 32-bit ids. We did not build the tier, but priced it from the policy's misses at the two sizes.

| Share of the quota that is compressed | Store | Remote misses | Faults served locally | Pays if those cost less than, in remote misses |
|---|---|--:|--:|--:|
| None | memcached, Redis | 6.17, 5.77 | | |
| A tenth | memcached, Redis | 5.43, 4.70 | 2.76, 3.37 | 0.27, 0.32 |
| A quarter | memcached, Redis | 4.52, 3.52 | 8.38, 10.80 | 0.20, 0.21 |

A page that is parked in the daemon costs [about half](replacement.md) of a remote miss, before decompression. Even the small tier makes a third more
accesses fault, which is what a p99 counts. It would pay for data that shrinks by well over two, or on a much slower network.
