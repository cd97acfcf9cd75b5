# Where miss curves come from

The controller needs each process's misses at sizes that it does not have, and the daemon sees no hits.

## Above the quota

A larger cache would behave like this one plus a queue of its victims. So if S(d) is the fraction of victims still
away d misses after leaving, then room for the integral of S up to d would leave S(d) of the misses. About 512
victims in each pass of the queue are watched. S is built from a return rate for each band of ages, as in survival
analysis, so pages that never return need no special case, and old watches can be thinned without bias.

## Below the quota: three rivals

- **Accessed bits.** Clear them through `/proc/PID/clear_refs`, and read the referenced size at doubling
  intervals. LRU at a size misses as fast as that footprint grows there.
- **Miniatures.** Run the replacement policy at several sizes on a hashed sample of the pages. Since the policy
  sees only misses, a sampled page need be unmapped only while some miniature lacks it.
- **Probes.** Evict a few resident pages at random, and time their return. That samples the same footprint as the
  accessed bits do, through the estimator that we already had.

Simulated at 4,096 frames and 100,000 touches a second, on seven workloads. Error is the mean over a quarter, a
half and three quarters of the quota, in points of miss ratio. The first two are in commit `b1b41b6`, and were
given ideal conditions: no TLB to hide accesses, and evictions that cost nothing.

| Source | Error below | Error above | Cost to the program | Cost to the daemon |
|---|--:|--:|---|---|
| Accessed bits (3 seeds) | 2.2-2.5 | | Page-table walks under its address-space lock | 17 ms for each GiB and walk, measured |
| Miniatures, 1 page in 16 (3 seeds) | 4.0-5.4 | 1.2-1.8 | 640-5,200 extra faults a second | An eviction for each of those |
| **Probes** (1 seed) | 2.9 | 0.8 | At most 100 misses a second | One eviction order an epoch |

Accessed bits are a little more accurate, but their cost grows with the cache. A curve takes a dozen walks, which
for 64 GiB is 13 s of a core: within a fifth of a core, one curve a minute. Miniatures are exact in principle, but
256 sampled pages misplace every cliff, and they cost 3-26% of a thread at this size (far less at full size, where
the sample is thinner). With 1 page in 128 they were useless, though that was partly our policy's fault, which
needs more than 8 frames.

We kept probes. Their cost is chosen rather than suffered, they need no kernel interface, and a probe that never
returns has merely evicted a cold page. They also show which processes are idle.

## From LRU's curve to ours

Probes describe LRU, which our policy beats on Zipf. Those curves were 6-9 points too high below the quota, and the mean
error on real processes was 3.3-3.5. Simulated, on the same four seeds:

| Below the quota | Zipf 0.8 | Uniform | Mean of all, both sides |
|---|--:|--:|--:|
| LRU's curve | 4.7-6.8 | 0.6-7.7 | 1.8-2.8 |
| Less the policy's lead | 2.2-2.9 | 0.7-7.7 | 1.5-2.3 |
| **And never under the line that the victims give** | 2.2-2.9 | 0.6-0.8 | 1.1-1.3 |

The lead is known only at the present size. Carried down as a number of misses, it flatters a loop: an earlier attempt
did that, and left the mean where it was. Carried down as a multiple of the size, it would flatter a hot set that just
fits, whose flat curve makes any multiple plausible. No workload of ours fools both, so we take the lesser.

The error on uniform touches was noise, made into a bias by the hull, which follows the lowest point. But a resident page
is worth no less than a victim, and thousands of victims are watched for each hundred probes. So the slope just above the
quota bounds the curve below it. What remains is mostly the corner of a hot set, which bands of doubling age round off.

## What went wrong

- The first bands of age hold one or two returns. A band with none gave a miss rate of zero at a tiny size, and
  the hull carried that across the whole curve: 17.6 points of error on uniform touches. A true footprint is
  concave, and taking its concave hull first brought that to 1.0.
- Probes cannot tell a scan that fits from a service that fits: both bring single pages back. So once frames are
  contested, one run of 512 pages that were written in order is evicted. A scan reads them back as a stream.
- A fixed probe rate would turn the p99 of a slow, all-hit service into a miss. The rate is held to 0.2% of the
  touch rate that the probes themselves reveal, but to no less than 4 a second.
