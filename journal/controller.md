# The quota controller

The plan came from [allocation-research.md](allocation-research.md): floors, then weighted log slowdown, with
smoothing and hysteresis. This entry records what the shipped code needed beyond it. Each case is written once and
runs on the simulator (`tests/cache_sim`) or on real processes; several faults showed only on the second.

## A quota is an entitlement, not an assignment

The controller runs four times a second, and a program that starts cannot wait for it. So the ledger replans at
once whenever demand rises, in tiers: windows, quotas, pages that may be reused, memory being filled, scans. The
controller sets only the second tier, and what a run does not use of its quota falls through to the others. That
also settled a conflict between two goals. An idle process gives up its quota, yet its pages outrank a scan's, so
a service that is quiet at night still has them in the morning.

## Floors by marginal value

The study's floor was the least quota within 0.5% of the slowdown at the fair share. Beside a hog that left one
service at 2.38% misses against 2.20% under an equal split: the tolerance let its neighbours shave it, while the
hog kept frames that saved 8% of its misses. A floor now covers every frame of the fair share that is worth 2% of
speed and 15% of misses, at the rate for a whole share. A service on a slope gets exactly its share and the hog
gets its window. Over three seeds the services then missed 13-32% less than under an equal split.

## Damping

With no damping, the busiest of 48 real processes reversed 91 times in a minute of steady load. Smoothing and
hysteresis cannot bound reversals when working sets really do swing, since the evidence for each move is genuine.
So a run that has turned round is held for a minute, unless its floor is at stake.

Holds froze early mistakes too. The first service to report a curve took all of a hog's frames, and a larger one
stayed at its fair share for good (3.77% misses, against 2.53% afterwards). Moves in a run's first 60 epochs are
now forgotten.

## Thread counts

Slowdown needs running time, and so the number of busy threads, which the daemon does not know: `/proc` counts
idle ones too. We take one thread, or as many as would keep the process running for a quarter of its stall time.
That overrates a many-threaded service whose threads each stall a little, but bounds what a hog can claim. The
time for a miss is one figure for the host, so that nobody gains by making their own misses slow. On an overloaded
machine that figure is large, every floor binds, and the split moves towards an equal one.

## What real processes showed

- A real scan has 50-150 stray misses a second from starting its streams. They gave it a curve, a floor, and at
  first 100 MiB of a 256 MiB cache. One miss in 64 streamed pages is now discounted, and a scan with no other
  pages is pinned to its window.
- Scans were counted in the fair share, so beside three of them two services had floors of a fifth of the cache.
  One then outbid the other (140 MiB against 103), which lost 1.2 points after 25 s. With scans left out, the loss
  was 0.4 and 0.6 on the two seeds that had lost 1.2 and 1.9, though the machine was overloaded and such figures are rough.
- A child of `fork` claimed half of its parent's reservation for inherited pages that it never touched. Its
  claim now follows the pages that it faults in. Counting its requests for frames would not do, because a
  shrinking partition asks all the time.

## Services that start beside scans

The target is half a point of hit rate in the 10th second, and four real runs gave -1.7 to 2.0. We took that for noise.
A trace by the second, with each queue's size, showed four faults in the product and one in the measure.

| Fault | How it showed | Mended by |
|---|---|---|
| A rewriting scan's pages passed for reused ones | It was marked `scanning` and held 305-570 MiB of 1 GiB. Whenever acknowledgements were 2 ms late, eviction set its dirty pages aside, and they came back into the main queue: 3 million times in one run. The simulator's writes are never late | Such pages go back where they were, as do those admitted after their reader has passed. A stall is left to the slack while that lasts |
| A service evicted its hottest pages in one burst | Misses rose by 1-4 points for a few seconds, at a time set by its speed. That was the "noise" | [Shuffling, and lives](replacement.md#warming) |
| A few pages read in order marked a starting service as a scan | Simulated: it kept a window for its whole load, and began with 139 MiB against its neighbour's 836 | Filling memory now ages that evidence |
| Scans took the processor | On 8 cores three scans ran 24 lanes, and the services did 10-40% of their work alone | Beside a service, scans divide half of the cores |
| The measure compared the worst service of each run, and read touches and misses 50 ms apart | | Each service is held to its own figure, from counts of one instant |

A young service's misses are nearly all first touches, so its hit rate follows the work that it has done. Comparing runs at
equal work gives 0.15-0.33 points on 32 cores, but would forgive the scans for slowing it. The target stays at equal time, and the benchmark
prints both.

For the processor we tried these on 8 cores with a 512 MiB cache, one run each, as switches that were not committed:

| Beside three scans | The larger service's touches in 10 s | Scans, pages a second |
|---|--:|--:|
| (No scans) | 1,816,000 | |
| Eight lanes for each scan | 513,000 | 246,000 |
| Two | 728,000 | 264,000 |
| **One**, which is what half of the cores comes to | 867,000 | 221,000 |
| One, and every demand lane at nice -10 | 1,048,000 | 215,000 |
| Eight, and bulk traffic held to a tenth of the link | 1,016,000 | 83,000 |

The nice value would also favour a hog's lanes over a latency service's own threads, so it stays with the class.

## The gap to the best static split

Scans wait for whole batches, some 800 µs each, and those waits were counted in the host's time for a miss. They no longer
are. The rest of the gap is the floors, which the best split ignores: it takes batch loops' fair shares to fit the largest hot
sets. When misses are slow, a service's 3% tail is worth a floor too. At 480 µs a miss, four services with hot sets of 0.4
shares held 0.98 each, against 0.6 at 50 µs. That is right at that price, but the benchmark scores at 50 µs.

We left the floors alone. Asking more than 15% of misses of them would, by its curve, take the floor from a Zipf 0.8 service.

## Not solved

A cliff is seen only after a whole pass over it. At full size a scattered loop over 8 GiB takes four minutes a
pass, and has no floor until then. Frames were still changing hands nine minutes into that simulation.

Moves that restore a floor are not held, and floors follow the time of a miss. Two `steady` runs that shared eight cores with
several other clusters, starting and stopping, had 9 and 15 reversals of one process. We suspected those floors, and [a simulation later bore that out](bugs/quota-reverses-despite-its-hold.md).
