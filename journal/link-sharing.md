# Sharing the link between the classes

**Problem.** On full hosts with a busy link, a batch program's `fork` took [5-13 s](promise-check-0.4.md). A `fork` waits for the parent's write-backs,
and those fell to 10-30 pages a second. A floor of a tenth for the batch class (`31ff02a`) had not helped.

## The cause

We reproduced it with the recorders of that check: four hosts of seventeen, four donors, and links that the kernel shaped to 200 Mbit/s. The longest forks took 7-14 s.
At 500 Mbit/s they took under 2 s.

A trace of the scheduler showed that the guess about low credit was wrong. The donors' credits were idle. It was the host's own link whose queue stood 150-190 ms in debt.
The latency class had booked without waiting, and each batch message waited for the whole debt, which was capped at 200 ms. The floor only let ten flows share a tenth,
and it kept the debt from draining. A random writer's messages often had one page, so it got a quarter of what a scan got for each turn.

## The design

The link and each credit are now an account of bytes that ranks share by weight (`d76fcb9`). Within a rank, flows take turns as before. A flow is told the earliest time
at which its last message can have been paid for, and looks again then. So nobody is more than one turn in debt, and both special cases are gone. The price is a short lock for each bulk message.

Two designs without a lock were rejected on paper. If a flow waits for the debt divided by its weight, it sends a burst whenever it starts, in front of demand reads.
If each class pays at a fixed share while another is active, a third of the link stays idle beside a service that writes little.

These ran on a busy machine, once or twice each. The second and third were not committed, and all but the first have the steadier rate finder. Cells are the range over the hosts.

| Weights | Batch program's longest `fork`, s | Services' access p99, ms | Their accesses a second |
|---|--:|--:|--:|
| Before | 6.6-14.2 | 19-23 | 2,400-3,000 |
| Batch 1, its fork 4, service 8, its fork 32 | 0.6-1.3 | 37-44 | 1,600-1,800 |
| The same, and short messages share a turn | 0.5-1.3 | 66-81 | 500-1,100 |
| Batch 1, its fork 3, service 12, and short messages share a turn | 0.7-1.9 | 23-34 | 1,000-1,500 |
| **Batch 1, its fork 2, service 4** (`48c2cf4`), and a child inherits the outbox | 0.03-0.05 | 29-44 | 550-2,100 |

A rank for a service's own fork was a mistake: one service that forked in a loop took 70% of the link from the others. Services that write without pause on a full link
get less than before. They used to overdraw it, and its rate was [found too high](link-rate.md#the-tail-of-a-found-rate) as well.

With a weight of 12, nine batch programs beside busy services wrote back only 14 pages a second each, and twice one of them did not end its step within a minute. So the weight is four, as in the pools.
Batch work then has a fifth of the bulk share. On so slow a link that step still took up to 50 s.

Meanwhile `52fe69f` let a child inherit the outbox, so a `fork` waits for write-backs for 5 ms at most. The last row's short forks are its doing.

| On a guest of eight cores, which this load also overfills | Batch program's longest `fork`, s | Services' access p99, ms | Their accesses a second |
|---|--:|--:|--:|
| Before, two runs | 5.5-25 | 34-44 | 1,200-1,600 |
| The second row's scheduler alone | 1.5-3.4 | 43-48 | 1,100-1,200 |
| The last row, two runs. No program's `fork` took over 0.9 s | 0.08-0.53 | 30-36 | 1,300-1,600 |

`bench full-host` with four services and three scans, five alternating runs on that guest, gave an access p99 of 172-274 µs, against 158-256 before. Scans had 0.20-0.47 GiB/s, against 0.11-0.50.

## Scans that read on demand

Beside a service, bulk traffic may have 60% of the link. Yet a link of 1 Gbit/s was 80-95% full inwards. A rewriting scan waits for its write-backs, so it has no frames
to read ahead into, and scans read 3,000-8,500 pages a second on demand. Nothing paced those. Read-ahead now pays for them, down to a third of its share (`6734fca`).

The link was then 65% full. With the rate told, the service's query p99 fell from 2.7-8.3 ms to 1.6-3.9, and scans from 0.57-0.61 Gbit/s to 0.54, in three runs each.
