# Replacement without seeing hits

The daemon sees a page when it misses and when it is first written. To see a hit it must arm the page, which on
anonymous memory means parking it in the daemon; the next touch then costs about half a remote miss. The study in
[allocation-research.md](allocation-research.md) had recommended a policy that arms pages ("Duel", after LIRS),
at a price of 1 µs. Does any arming pay at ours?

Simulated, 4,096 frames, no read-ahead. Cost is misses plus half of the armed touches, in percent of all touches.
Three seeds agreed within 0.1. The rivals are in commit `b1b41b6`, `tests/cache_sim/rivals.cpp`.

| Workload (size in quotas) | FIFO | FIFO, fixed ghosts | CLOCK | Duel | Shipped |
|---|--:|--:|--:|--:|--:|
| Zipf 0.8 (10) | 59.6 | 51.2 | 63.5 | 55.4 | **48.6** |
| Zipf 1.1 (10) | 22.9 | 18.1 | 25.1 | 19.9 | **16.4** |
| Graph service (4) | 4.4 | 3.3 | 5.3 | 3.6 | **2.3** |
| Hot set (0.7) and a 3% tail | 8.4 | 3.5 | 9.8 | 3.7 | **2.7** |
| Scattered loop (1.1) | 100 | 90.2 | 100 | 62.4 | **14.6** |
| Scattered loop (1.5) | 100 | 92.8 | 100 | 72.4 | **37.5** |
| Zipf, and every fourth touch a scan | 57.1 | 46.4 | 59.1 | 49.0 | **45.3** |
| Drifting hot set | 11.2 | **8.3** | 15.2 | 11.8 | 8.9 |
| Jumping hot set | 9.4 | **8.4** | 11.3 | 9.3 | 10.0 |

Arming never pays. CLOCK is worse than plain FIFO, and Duel is worse than ghosts alone except on loops.

## What we built instead

Fixed ghosts (our first policy, `18843e8`) fall off a cliff on loops: every page returns, every page is promoted,
and the main queue becomes a FIFO that is too short. Duel avoids that by asking whether a candidate is better than
the page it would replace. The same question can be answered statistically, with no arming, because **the main
queue's victims are a sample of its pages, and their returns are visible**. So the ghost span adjusts itself until
half of those victims return within it. A candidate that returns within the span has beaten the median resident.
In a loop none does, the main queue stands still, and it hits on every pass.

Three additions, each measured:

- **Lives.** A main victim that returns very soon sits out up to seven passes. Without them Zipf 0.99 missed
  28.3% against 26.7%, and in the prototype the 1.1 loop fell back to 95%: each victim returned at once and evicted
  the next.
- **A trickle.** One miss in 256 enters the main queue regardless, or a still queue would yield no victims to
  learn from. One in 16 cost loops a point or two; fewer changed little.
- **Skipping probation** while more than 40% of its victims come back. It cut the drifting set's misses from
  15.3% to 9.0%, and raised the jumping set's from 8.5% to 9.5%. A threshold of 25% began to hurt Zipf.

## Moving hot sets

They remain the weakness, at 1.6-1.8 times exact LRU's misses, and for a drifting set most of that is the price of seeing
no hits. Under LRU 2.8% of touches miss in the tail, and 2.8% bring in a new hot page. At its first miss nothing tells the
two apart. If both enter the main queue it turns over before a hot page has cooled, and if neither does, the hot page
misses in probation. Either way it misses twice, which makes 8.4%. The best mixture comes to about 7.5% by arithmetic.

Simulated at 2,048 frames, one seed, misses in percent. These were switches in one build, and were not committed.

| Variant | Drifting | Jumping | Zipf 0.99 |
|---|--:|--:|--:|
| Exact LRU | 5.6 | 5.8 | 33.0 |
| **Shipped** | 8.9 | 9.7 | 28.5 |
| At most three lives | 8.8 | 8.8 | 28.8 |
| No lives | 11.3 | 9.1 | 30.3 |
| Lives revoked while probation is skipped | 11.4 | 8.7 | 28.5 |
| Fewer lives while most victims are dead (six settings) | 10.9-11.2 | 8.9-11.4 | 28.7-29.0 |
| Half of the new pages skip probation, not seven in eight | 9.9 | 11.1 | 28.5 |
| Probation judged by returns as they come, not when ghosts expire (seven settings) | 8.9-14.6 | 10.3-11.0 | 28.5 |

Only three lives gained on both, and it costs every steady service 1-2% more misses. Steady services are what the cache is for.

## Warming

A service that has loaded its data holds spent pages, and each miss replaces one. The hottest pages miss first, so they
stood at the head of the main queue. When the spent pages ran out they all left together, returned at once, and pushed out
the next. The graph service's misses, by second, simulated at 128 MiB:

| Pages that enter a queue with room | 3rd | 4th | 5th | 7th | 10th | 30th |
|---|--:|--:|--:|--:|--:|--:|
| In order of arrival | 3.4 | 4.4 | 4.1 | 3.3 | 3.0 | |
| Shuffled | 3.4 | 3.4 | 3.6 | 3.4 | 3.1 | 2.5 |
| **Shuffled, with lives for missing early** | 3.4 | 3.2 | 3.0 | 3.0 | 2.9 | 2.5 |

Twice as many lives brought the burst back, later. Newly written pages are not shuffled, since they leave cheaply only in runs.

## Loops in order

Pages that a scan has passed leave first. Taking the newest keeps the start of a loop resident, but would keep
the first pages of a one-way scan for ever, and would evict a growing heap's newest objects. So one scout page is
evicted from the old end. If it comes back before four quotas of evictions have passed, the scan loops and the
newest leave; otherwise the oldest do. A loop may also displace other pages, at a rate that any random miss
cuts to zero, or dead pages from an earlier phase would keep it out for good.
