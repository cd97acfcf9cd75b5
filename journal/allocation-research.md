# What is known about dividing a cache, and what we took from it

This study came before the pager. Its own results are simulated, on synthetic workloads, and it priced the
detection of a hit at 1 µs, which turned out to be wrong by a factor of twenty or more. Of the papers, only
abstracts and openings were read; a detail marked * is from memory.

## Prior work

| Work | Idea | What we took |
|---|---|---|
| UCP | Per-core monitors estimate hits at each size; ways go to the best gain per way, looking ahead over cliffs | Marginal utility, but not its objective |
| Talus; Jigsaw* | A cache can reach its miss curve's convex hull; on hulls, greedy allocation is optimal | Hull, then greedy. It is valid only if the replacement policy has no cliffs |
| Ubik | Refilling a resized partition takes time, and ignoring that worsened tails up to 2.3 times | Reserved frames are never lent |
| Vantage* | A small unmanaged region absorbs the partitions' churn | Free frames are kept ready on top of a reservation |
| Dynacache*; Cliffhanger | Sizes from stack-distance curves, whose cliffs trip a solver; or from ghost hits, in small steps | Small steps |
| Memshare | Private guarantees plus a pool that follows hit rates | A floor plus a pool |
| FairRide | Judge a sharing policy against isolated caches | An equal split is the yardstick |
| RobinHood | Cache goes to the backends that cause slow requests | A weight for the latency class |
| SHARDS; miniature simulation | Curves from a hashed sample of the pages | Built as a rival; see [miss-curves.md](miss-curves.md) |
| AET; StatStack* | LRU curves follow from the distribution of reuse times | Our estimator, with wall time and miss counts as its clocks |
| Zhou et al. (2004) | An operating system tracks curves through page protection, for 7-10% | Sample instead |
| Canvas | Swap space, cache, prefetcher and bandwidth all separate for each application | Fence the whole path |
| TMO and Senpai | Limits follow stall time, shrinking slowly and growing fast | Stall time is the currency |
| CacheLib | A slab moves only past a relative and an absolute gain, and its receiver is then spared | Hysteresis and holds |
| S3-FIFO; Linux's refault distance | A short probation, and ghosts that promote a page which returns soon | The shape of our replacement |
| SIEVE | One bit and a sweeping hand | Nothing: it took 25,000 steps for one miss, and missed five times as much as LRU on a jumping hot set |
| Leap | Prefetch along the majority stride of recent faults | A stride detector, which also recognises scans |

## The objective

The study ran 48 processes page by page at 1/85 scale: 32 services, 4 scans, 5 loops, 6 idle and one 16-thread
uniformly random hog. Harm is the worst unreserved service's slowdown, against an equal split and against a run
without the hog.

| Allocator | Services' slowdown | Reversals in 100 epochs | Harm: equal split | Harm: hog |
|---|--:|--:|--:|--:|
| One shared LRU | 2.63 | | 1.33 | 2.77 |
| Equal split | 2.10 | | | |
| UCP on misses saved a second | 2.37 | 563 | 2.12 | 6.50 |
| UCP on log slowdown | 1.74 | 1,266 | 1.16 | 1.00 |
| Damped, log slowdown | 1.72 | 0 | 1.11 | 1.03 |
| The same, with a fair-share floor | 1.74 | 0 | 1.02 | 1.01 |
| The same, services weighted 4 | 1.65 | 0.2 | 1.02 | 1.03 |
| Best static split, services weighted 4 | 1.63 | | 1.04 | |

Counting misses rewards whoever issues most, and gave the hog half the cache. The logarithm of the slowdown asks
by what fraction a process gets faster, which no amount of traffic inflates. It guarantees nothing, though; the
floor does. The weight has a price: batch jobs with a distant cliff stay at their floor.

## Damping

Smoothing the curves cut reversals from 387 to 99, a rate limit to 83, and 50% hysteresis to 1.3. Under bursty
load it took a smoothing gain of 0.1 as well. A floor with one threshold bypassed the hysteresis (16 reversals
against 0.2), and a cool-down in place of hysteresis left 26.

Treating any reuse beyond the whole cache as a miss flattened the curves of large scans, but scans smaller than
the cache still earned floors and slowed the worst service by a third. Hence the rule that sequential misses are
worth nothing.

[controller.md](controller.md) says what changed when this met real processes.
