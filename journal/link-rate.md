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

These runs did not show the target of 1.5 times the told tail. [The last section](#the-tail-of-a-found-rate) has the causes, and the current figures.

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

## The tail of a found rate

On a quiet guest of eight cores, the query p99 was 10-14 ms with the rate found and 6-7 when told. A trace of each spell showed four faults.

| Seen | Cause | Fix (`fc2f97b`) |
|---|---|---|
| 1 Gbit/s was found to be 1.25-1.4, and probes came several times a second | What passed in one spell of 2 ms varied by a third. The highest reading was kept, so no later one confirmed it | The rate is that of six spells |
| A reading of 3.4 Gbit/s | What the shaper dropped counted as sent | Only the part that is answered counts |
| A probe rested for over a second at a rate that filled the link | It ended only after two full spells in a row, and stalled whenever one spell looked idle | It ends once spells with some queue are more frequent than while the rate was held |
| In the model, queues of 1-2 ms for tens of milliseconds after a probe | The rate fell only to that of the link, so the queue hardly drained | It falls to 80% until the queue is gone |

Keeping only 95% of what a probe had seen left the model's donors a tenth too low, and was removed in `09d3928`.
The rest of the tail, told or not, came from [scans that read on demand](link-sharing.md#scans-that-read-on-demand).

`shaped_links.py --rate 1Gbit --only told --seconds 20`, three times on that guest, in the order of the runs:

| A service beside four scans | Query p99, ms | Found over told | Scans, Gbit/s |
|---|--:|--:|--:|
| Told | 1.6, 2.0, 3.9 | | 0.54, 0.54, 0.54 |
| Found | 1.1, 0.9, 4.1 | 0.7, 0.5, 1.1 | 0.55, 0.59, 0.57 |
| Told, with 1% lost | 4.6, 3.7, 4.5 | | 0.53, 0.53, 0.53 |
| Found, with 1% lost | 4.2, 5.5, 3.5 | 0.9, 1.5, 0.8 | 0.56, 0.57, 0.56 |

The rate was found to be 1.02-1.09 Gbit/s. A fourth round, with the final weights, gave 1.8 ms against 1.5, and **5.6 against 2.1 with loss**. That pair was not traced.
Runs of one setting differ as much: with loss, the four told runs had 2.1-4.6 ms, and the found ones 3.5-5.6.

With `--only changes`, in two runs, a host's link fell to 300 Mbit/s and then a donor's did. The rate followed within a second each time. That second's query p99 was 3-310 ms, because a queue
must last before it counts. Later seconds had 1-7 ms, as before the change. When the host's link came back, its rate stayed low for 6 s, until the next probe.

In the model's test, over 100 seeds, the p99 with the rate found was 0.82-1.15 times that when told, and the repair took 0.84-1.28 times as long. Before, 9 seeds of 16 were above 1.5 in p99, one of them at 12.
The first second after a cold start still has a p99 of up to 12 times the told one, and a few seeds have one later second of 5-7 times.

**What is left.**

- Delay that is not ours and lasts over six spells passed for a full link, [until later](overload.md). In the unit test's queue, with 0-4 ms added for 30% of the time in stretches of up to 30 ms,
  traffic that wants 60% of the link gets 46%, where it got 19%. With stretches of up to 100 ms it gets 21%, where it got 17%. In return, 4-7% of its messages meet a queue of its own of over 1 ms, where 0.2-0.5% did.
- Demand reads are not counted in what passes. Where they took 40% of a link of 200 Mbit/s, its rate was at times found to be 100-130.
- In one run at 200 Mbit/s, two hosts kept their queues full for 30 s. We suspect that the queue outlasted the four seconds after which a delay counts as the path's own. That time now grows with the delay.
  The run was not traced, and it has not recurred.

## A link that drops

Behind a policer of 400 Mbit/s no delay shows, so a scan flooded it. Each end now counts the gaps in its lanes' counters, and tells the other.
Taking losses for a queue would ratchet the rate down on a bad cable. So they start an experiment, in `LossLimit`: if three cuts do not end them, they count as usual.

| A scan and a service behind that policer, on a busy guest | Dropped | Scan, MiB/s |
|---|--:|--:|
| Before | 25% | 39 |
| Now, two runs | 1% | 16, 17 |

A node that was told the rate would give the scan about 26. The service's p99 was 2-3 ms in every run, alone too, so that machine showed nothing of it.
In the unit test, random losses of 1% to 30% cost under a tenth of the rate.

## A link of 1 Gbit/s that is said to have 25

One run in three had shown a query p99 of 51 ms. Three traced runs had 0.7, 0.9 and 2.4 ms, so **it was not reproduced**, but they showed a likely cause.
Such a node counts 25 Gbit/s as borne, so it goes lower only after a queue has stood for 100 ms. Shorter floods filled the queue of 8 ms and taught it nothing, for up to 4 s. A service that runs meanwhile falls behind.
Later it counts 1.9-2.3 Gbit/s as borne, since traffic at 60% of a rate passes for proof of all of it.

A queue that overflows now lowers the rate without that wait, and its losses set no `LossLimit`, which had hidden the queue and filled it again at each rise. In the one run since, the first cut still came after 4 s.

## A rate that was never carried

A short queue cannot lower the rate below what the link has carried before. But a spell without a queue credited the link with the rate that a probe had just named, and traffic follows a rising rate late.
So a modelled link of 2 Gbit/s was held at 2.4-3.0 for seconds, with its queue overflowing. A probe now earns that credit only after 100 ms.

In a **simulated** cold start of 60 hosts on eight donors, the faults' p99 in the second second was over 1 ms in 3 seeds of 40, and in 5 after unrelated changes had reshuffled them. With this it was in none, and the worst was 0.72 ms.
It was found because one of a test's two seeds became such a one.
