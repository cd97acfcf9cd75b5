# How the benchmark measures

The headline is the p99 of page accesses at about 97% hits, which is the 67th percentile of the misses. It moves
when the hit rate moves, and it is easy to flatter. These choices keep it comparable between versions.

## Which accesses were misses

| Option | Verdict |
|---|---|
| The N slowest accesses, with N from the pager's count | Rejected by reasoning. The service takes about 0.28 write-protect faults for each miss (13,049 faults against 10,235 misses in one interval). They are about as slow, and would push the quickest misses out |
| Ask whether the page is resident before each access | Rejected by reasoning. It races with eviction, and has no counterpart under the kernel's swap |
| After any access over 2 µs, see whether the pager's count rose | **Chosen.** Exact for one thread, free for hits, and the same with major faults under swap |

For the same reason the hinted graph hints one page at a time. A batch would serve queries sooner, but its wait
belongs to no single access, and sharing it out would lower the p99 with no change to the pager.

## A fixed workload, calibrated once

A workload that tuned itself to 97% would hide a better or worse replacement policy. So its skew is a constant, and
the hit rate is printed beside the latency.

The first guess, a head of 1/128 of the graph, came from an estimate for LRU. It gave 96.4% under LRU and 95% on the
real pager, which sees no hits. The graph's queries were then replayed through the shipped replacement queues alone,
with a quarter cached:

| Head | 1/128 | 1/168 | 1/176 | 1/184 | 1/192 | 1/256 |
|---|--:|--:|--:|--:|--:|--:|
| Misses, FIFO with ghosts | 4.6% | 3.25% | **3.04%** | 2.87% | 2.7% | 1.6% |
| Misses, plain FIFO | 4.5% | 3.0% | 2.8% | 2.6% | 2.5% | 1.5% |

(1/168 to 1/184 at 128 MiB, the rest at 256 MiB; one seed.) The miss rate takes about 40 accesses a page to settle,
from below. The first warm-up, of 12, would have flattered it by half a point. It is now 32, followed by a settling
time, and the graph was halved so that a row still takes seconds.

The real pager then missed 4.0%, not 3.0%. The wrong guess was that the end of the sequential fill stayed resident:
`pagemap` showed no such thing. Replaying through the whole policy gave 3.1% without stream detection and 3.7-4.4%
with it, so read-ahead was finding streams in random misses. The workload was left alone, since that is the pager's
cost and the benchmark should show it.

## Timings in shared memory

A workload writes histograms that only rise into a shared mapping, and the harness subtracts two readings. So one
set of processes can be followed through five phases of failure, a hung workload still shows its empty seconds, and
the measurements never live in the memory under test.

## The floors

The bare paths in `scenarios/floor.cpp` gave medians of 18.7-19.2 µs (ring) and 22 µs (same-CPU handler) on a 32-vCPU
guest, and 23.8 and 27.4 µs when confined to two of its CPUs.

## Calibrated again

A better replacement policy then lifted the same workload to 98.4% hits, where p99 is only the 38th percentile of the
misses and flatters us. On the real pager, 1/104 gave 96.4% and 1/80 gave 95.2%, so the head became 1/118 before the
baseline was taken.
