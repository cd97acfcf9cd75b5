# Finding a link's rate

**Problem.** All pacing followed from `link`. With the default of 25 Gbit/s on a network of 1, a service beside four scans had a query
p99 of 20 s in our one run, and the shapers dropped 42,000 packets.

## The design

Swift steers a window by delay, and so keeps a small queue standing. We borrowed its separation of the network's delay from the
machines', by kernel timestamps at both ends, but not its window. A service's tail is best when there is no queue at all, and the
scheduler and the donors' credit already achieve that once they know the rate. So delay only finds the rate, and the rest is unchanged.
A window was not built.

Each step below was tried in `fleet_model kill --hosts 24 --donors 6 --stored 2G --link 2Gbit --processes 4 --faults 500 --seed 1 --untold`.
Nodes that are told have a fault p99 of 0.4-0.5 ms there. The steps were not committed separately.

| A node's link is full when | Fault p99, ms | What went wrong |
|---|--:|---|
| No message of a spell escaped a queue | 22.8 | Among many callers, one always had an old measurement of no queue |
| Three messages in four met one | 8.7 | A host blamed its own link for one donor's queue |
| The same, and the model's donors space their replies as real ones do | 5.0 | |
| Three peers in four met one | 5.6 | Echoes come late, so one queue drew several cuts, each to another rate. No rate was ever confirmed, and probing never rested |
| The same, with one cut for a queue, fresh echoes only, and rises of 2% | 0.9 | |
| The same, and a probe stops rising at half of the harmless queue | 0.5 | |

Two guesses were wrong: neither letting a host's credit rise slowly (5.4 ms) nor a smaller window (6.2) helped.

**Jitter.** The first version (`28c6189`) collapsed on ten machines whose round trip was 2-7 ms: writers stood for 12 s with no fault.
Each passing delay cut the rate to what had happened to pass, which was less each time. Now a short queue only ends a probe, the allowance
grows with the round trip, and there is a floor. The same machines then filled their memory in 5-15 s, against 5-17 with no finding at all.

## Measured

`tests/scale/shaped_links.py`, on a machine that others kept busy. Tails there varied a hundredfold between runs of one setting.

| A service beside four scans at 1 Gbit/s | Query p99, ms | Miss p99, ms | Scans, Gbit/s |
|---|--:|--:|--:|
| Before, with the default | 20,400 | 14.7 | 0.67 |
| Told, earlier builds | 2.0, 6.6, 21 | 0.6, 0.9, 1.0 | 0.78, 0.68, 0.58 |
| Found, earlier builds | 4.1, 1,023, 9,127, 47 | 1.3, 13, 1.5, 1.3 | 0.74, 0.53, 0.64, 0.60 |
| Told, first run | 98 | 10.1 | 0.51 |
| Found, first run | 68 | 8.1 | 0.65 |
| Told, second run | 570 | 14.5 | 0.41 |
| Found, second run | 41 | 1.4 | 0.60 |

**So the target of 1.5 times the told tail is not shown on real processes,** and the best told runs are better than the best found ones. We did not trace why queries
suffer more than misses; one queue that lasts 100 ms in a run of 8 s would do it. Setting `link` to the true rate avoids all probing.

| In the model, three seeds | Told | Found |
|---|--:|--:|
| One host with four scans at 1 Gbit/s for 30 s: fault p99, µs | 418-455 | 557-582 |
| Its worst second | 520-565 | 1,556-2,982 |
| 60 hosts on 8 donors at 2 Gbit/s, through a repair: fault p99, µs | 356-373 | 463, 496, 1,507 |
| Its worst second | 397-438 | 1,540-7,602 |
| The repair, s | 6.7-7.6 | 6.8-8.8 |

| Other checks, one run each | |
|---|---|
| A host's link falls from 1,000 to 300 Mbit/s, and returns | Followed within a second, with no drops; back in the third second |
| Four hosts scan two donors at 1 Gbit/s | 0.36-0.39 Gbit/s each, against 0.37-0.44 when told; no drops |
| Repair of 700 MiB beside four rewriting scans | 9.7 s, against 9.3 when told |
| 1% loss at 10 Gbit/s, told: a scan | Before, 8.3 fell to 5.2 Gbit/s. With overtaken requests resent, 8.6 to 8.0 |
| The same, rewriting | Before, 3.8 to 2.5. Now 3.8 to 3.6 |
| The injected 25 Gbit/s, three alternating runs | Scans 1.2-2.2 GiB/s before and 1.3-2.2 after. No rate was lowered in two traced scans |

The first three of these predate the change for jitter. The loss is of whole sends; a network that loses single packets spoils more messages.

## A floor for the batch class did not cure long forks

On full hosts a batch program wrote back 10-30 pages a second, and its `fork` took 8-14 s. We guessed that services, which book the link without waiting, kept its queues 200 ms in debt.
So `31ff02a` gave the batch class queues of its own, at a tenth of the link and of each credit. A unit test shows that tenth. But on ten machines the forks still took
[5-12 s](promise-check-0.4.md), so it has no shown gain there. The next guess is that a tenth of a low credit, shared by ten flows, is again 200 ms a message.
