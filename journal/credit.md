# A donor's credit, with 300 hosts

All figures here are from the model (`fleet_model kill --hosts 75 --donors 10 --stored 48G --seed 1`, 25 Gbit/s, four
unlimited scans a host). Ten donors give the same load on each as 40 do with 300 hosts, in a quarter of the time.

## The problem

The first credit measured each caller's rate over 10 ms periods and dealt out max-min shares. It passed a fluid test
with 300 steady writers. But real callers are not steady: a scan stays with one donor for one extent, some tens of
milliseconds, and a lone copy takes 3 ms. Those who had left kept their shares, and those who arrived were not yet
counted. So the link was both underused and, in bursts, overbooked:

- repair got 5.4 of its 7.5 Gbit/s, which makes 66 s for 1.5 TiB;
- a trickle of rebalancing, 0.08 Gbit/s, raised the faults' p99 from 120 to 328 µs.

## The replacement

Each flow has one debt: the bytes that it moved beyond its budget. A reply's credit is budget / (1 + debt / *q*). With
*N* hungry callers the debt settles at (*N* − 1) *q*, so each gets an *N*th without being counted, and a newcomer
overbooks the link by *q* at most. A change of budget leaves that debt as it is, so paging gives way to repair within
one message; repair ramps up over some milliseconds to let it.

| Credit | Steady p99 | Steady write-back | p99 in repair | Repair |
|---|---|---|---|---|
| Max-min over periods (parent of "Derive credit from a flow's debt") | 120-328 µs | 15.4-16.3 Gbit/s | 139-244 µs | 5.4 Gbit/s |
| Debt, 90% of the link, *q* = 128 KiB | 860 | 18.8 | 307-397 | 7.0 |
| Debt, 80% | 92 | 17.4 | 106-112 | 7.0 |
| Debt, 70% | 59 | 15.3 | 83-85 | 7.1 |
| Debt, 80%, *q* = 64 KiB | 84 | 17.4 | 352-410 | 6.7 |
| Debt, 80%, *q* = 256 KiB | 217 | 17.4 | 122-127 | 6.9 |

Repair's share went from 30% to 35% in the same change. A puller and its sources are each held to that share, and with
eight random sources at a time one of the two is often short, so about 87% of it is reached.

Chosen: 75% and 128 KiB. There is a cliff between 80% and 90%, and p99 matters more than the last of the bandwidth.
A host applies a credit to the message after next, and with *q* under two messages that delay makes the loop
oscillate. A caller that has the donor to itself collides with nobody, so it keeps 90% and runs up no debt.

The new pool is also half the code, and keeps nothing for each caller.

## What is left

A sync request is 8 KiB and is not paced. Each host now adds up to 250 ms of its own to the grace period, so that they
do not all come at once. At 25 and 10 Gbit/s the first second of a repair is then like the others. With 8 donors at
2 Gbit/s the worst second after a death still had 1.3 to 3.2 times the steady p99, over three seeds.

## On links that the kernel shapes

The model has no scheduling jitter, and its links carry exactly their rate. `tests/scale/shaped_links.py` has neither
luxury. At 5 Gbit/s with 1 MiB queues, counting drops for each queue showed three faults.

| Seen | Cause | Fix |
|---|---|---|
| A lone scan lost 9,050 packets, all leaving the host while it filled its memory | The shaper carried less than the 97% that we paced at (at 90% the losses nearly stopped), and 6 MB could be in flight | A flow may have only a round trip and 1 ms of the link unanswered. The round trip is the least seen, or the queue would feed itself |
| Four hosts on two donors lost 15,000 packets in 2 s, and a service on one had a miss p99 of 3.8 ms | The credit oscillated. Lower credits waited in the donor's own queue; then the debt drained, and all four heard "full rate" at once | While it has several callers, a donor takes no bulk request until its link has had time for the last reply. Bursts wait as requests in its socket |
| A host with three scans got 2.28 Gbit/s, and those with one 1.2 | A scan waited out one donor's credit before turning to the other, so it used half of each | It waits only for the donor that it will ask |

We also made the credit rise no faster than a 10 ms average (`b5e329b`, removed in `a005e3c`). Without the donor's holding it left
1,347 drops in one run; with it, it changed nothing at 2 Gbit/s. An earlier form of it made the model's p99 3-5 µs worse.

With the drops gone, the service's miss p99 at 2 Gbit/s was still 1.3 ms: a 15-page message is 265 µs of that link, and
the other hosts cannot know that anyone waits. No message is now longer than 25 µs or four pages, which gave 0.13 ms.

| At the end, on a quiet machine, one run | Gbit/s for each host | Miss p99, µs | Drops |
|---|---|--:|--:|
| One scan | 4.67 | | 0 |
| The service alone | | 111 | 0 |
| Beside two scans | 3.07 | 336 | 0 |
| Beside two unpaced scans | 2.04 | 3,375 | 42,594 |
| Four hosts, a scan each | 1.99, 1.90, 1.88, 1.84 | | 0 |
| Three scans on the first | 2.05, 2.00, 1.99, 2.00 | | 0 |
| A rewriting scan each, outwards | 2.00, 2.00, 2.00, 2.01 | | 0 |
| The service beside three other hosts' scans | | 160 | 0 |
