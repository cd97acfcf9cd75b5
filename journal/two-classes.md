# Two classes on the network

**Problem.** With one queue, scans beside services get 60% of the link in short messages, and services still wait behind them. A network that obeys DSCP could give both more,
but long messages at 90% do much harm where it does not. So a host has to see which it has.

## The design

The mark is AF22. It is in the standard class for low-latency data, and Linux gives it socket priority 6. Networks often police EF to a trickle.

A burst from one sender queues only at its own card, so it would prove nothing of the switch. Instead, pairs of pings sample the queues that real traffic makes, by the kernel's stamps.
A sign test on 192 pairs says whether some queue obeys. The pace then widens, and 32 more pairs show whether marked ones still fare as well as plain ones did before. If not, the host waits a minute.

## On the simulated link

Three alternate runs of `bench full-host --size 24M --job-size 128M --duration 2s` on a quiet guest with 32 AMD vCPUs:

| | Access p99, µs | Query p99, ms | Fetched, GiB/s | Host's cores |
|---|--:|--:|--:|--:|
| Before marks and streams (`2f8ff58`) | 82, 76, 75 | 1.11, 0.84, 0.84 | 1.34, 1.49, 1.46 | 9.1-9.8 |
| One queue | 75, 74, 76 | 0.87, 0.83, 0.85 | 1.36, 1.28, 1.38 | 9.0-9.6 |
| `--two-classes` | 76, 76, 80 | 1.08, 1.08, 1.13 | 2.43, 2.51, 2.40 | 9.9-10.0 |

Services' waits on the link fell from about 5 µs to 0.3 in a smaller run, but their p99 did not fall here. We infer that the faster scans take as much back through the shared cores and caches.
So two classes buy 1.8 times the scans at the same access p99. The middle row's scans were 6% slower than before, though the ranges overlap. An allocation for each request has since been removed, and
the confirmation made stricter, without timing this again.

## On the kernel's queues

`shaped_links.py --only classes` puts HTB's priorities inside each shaper. We ran it with smaller workloads, at 1 and 2 Gbit/s, on a very busy guest. Counters showed reads and pings in the right classes.

| What we tried | What happened |
|---|---|
| 96 pairs, and a fixed lead among those that differ by 2 µs | Marks were never seen. A shaper's queue is mostly empty, and a marked ping takes about 2 µs longer to send |
| 192 pairs, and also a test of those that differ by 20 µs | Seen within a few rounds. With one queue, never |
| Marked pings may meet a quarter of the plain ones' queue | Scans got 0.95 of 1 Gbit/s. But marked pings waited up to 1 ms, and the query p99 was 92 ms |
| Confirming takes a whole round | Where only the cards obeyed, the false hope was given up, but the query p99 of those 2 s was 23 and 140 ms. With 32 pairs it was 8, over 10 s |

**Not shown:** that services gain on real queues. Even where every shaper obeyed, marked pings waited 0.1-1.1 ms at the wide pace, and the host mostly went back to the narrow one.
We suspect the guest's soft interrupts, which are one more queue with no classes. That needs a quiet machine, or a switch.
