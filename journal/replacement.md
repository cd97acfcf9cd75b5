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

Moving hot sets remain the weakness, at 1.6 times exact LRU's misses. A longer span, a faster gain and fewer lives
each moved that by under a point.

## Loops in order

Pages that a scan has passed leave first. Taking the newest keeps the start of a loop resident, but would keep
the first pages of a one-way scan for ever, and would evict a growing heap's newest objects. So one scout page is
evicted from the old end. If it comes back before four quotas of evictions have passed, the scan loops and the
newest leave; otherwise the oldest do. A loop may also displace other pages, at a rate that any random miss
cuts to zero, or dead pages from an earlier phase would keep it out for good.
