# Scans: batches, sleeping lanes, and what still bounds them

**Problem.** One forward scan read about 1.5 GiB/s of a 2.9 GiB/s link, and burnt 12 cores. Rewriting gave 0.75.

Rates are from `farfence bench speed --duration 1s` on an otherwise idle 32-vCPU AMD EPYC guest, one run each.
The same code gave 1.89 and 2.26 GiB/s a minute apart, so a difference under a fifth proves little. Profiles and
fault timelines come from a busy machine of the same kind.

## What we found, and changed

| Finding | Change |
|---|---|
| A scan that caught up with its read-ahead slept and was woken message by message. Each marker was a demand read, which kept three donors spinning | The marker is read with the read-ahead, behind the batch that it leads. The scan sleeps about once a batch |
| Write-backs held the frames that a rewriting scan's next batch needed. The rest of the batch was dropped, and the stream restarted from a miss | A batch waits for frames (`Prefetch`) |
| One extent was read from one donor, on that donor's credit | The copies take turns, four messages at a time |
| Bulk lanes polled, and each datagram woke all of a donor's bulk threads | Lanes sleep. One donor thread sleeps on the socket, and helpers leave when it is empty |
| The first lanes queued 120 pages or more each while the rest idled, and a batch is in only when its slowest lane is done | Eight lanes, each taking a turn only when it has nearly finished the last |
| A 2 ms pause in acknowledgements set dirty pages aside for at least 20 ms | They return with the acknowledgements. Found by reading; not measured alone |
| The scheduler ignored packet headers, so at MTU 1500 it would book 105% of an Ethernet | It counts them, by the narrowest path met |

| GiB/s (daemons' cores) | Forward | At 100 Gbit/s | Rewrite |
|---|--:|--:|--:|
| Markers as demand reads, otherwise as the next row | 1.88 (8.7) | 1.67 (8.0) | 0.96 (9.3) |
| Batches; six lanes of 60 pages and half a round trip | 2.06 (6.5) | 1.57 (4.7) | 0.95 (8.2) |
| The same, with lanes and donors polling | 1.95 (7.0) | 1.52 (5.0) | 1.02 (10.0) |
| Eight lanes of 60 pages and an eighth of a round trip, two runs | 1.89, 2.26 (7.2) | 1.78, 2.01 (5.5, 6.2) | 0.94, 1.19 (8.9, 9.9) |
| The same, with 16 MiB windows | 1.91 (7.0) | 1.73 (5.8) | 0.98 (9.0) |
| **Eight lanes of 20 pages** | 2.34 (7.8) | 2.56 (7.7) | 1.24 (10.1) |

With lanes of 60 pages, backward gave 1.91, columns 1.50 and strided 0.65.

On the busy machine, old and new code taking turns, an 8 MiB cache went from 1.07-1.24 to 1.08-1.37 GiB/s, and a
512 MiB one from 2.8-4.2 to 3.3-4.1 (half of those pages are hits). So the sure gain is in the donors' cores, which
fell from 2.8-4.1 to 0.7-1.9. The host's did not fall.

## Wrong guesses

- We expected batches to raise the rate. They only saved cores.
- We expected sleeping to cost rate, and a wider window to add some. Neither showed.
- Beside the graph service, messages of 4 pages instead of 8 left its access p99 at 1.3 times its own, and took the
  scans from 1.4-1.6 to 1.3 GiB/s. Letting idle lanes oversleep their turns made the miss p99 seven times worse.

## What bounded them then

[The second round](scan-pipeline.md) took these up.

A page costs a lane about 6 µs, and more as lanes are added. Over a third of that goes to locks and wake-ups: the page
table's lock, the kernel's LRU and free lists, and the partition's lock. No thread is saturated (the busiest lane 70%,
the evictor 40%, the reader 20% at 1.6 GiB/s), so the rest is the wait for each batch's slowest lane. The one evictor,
at 1 µs a page, would stop a scan near 4 GiB/s. Reaching 5 would probably take huge pages.

Beside two scans the service's access p99 is 1.3-1.4 times its own, its miss p99 1.1-2.0 and its query p99 1.2-2.7,
while the scans take half the link. We think that misses wait behind bulk messages, since the injected link has one
queue, but have not separated that from contention for cores. Those rows burn 15-17 cores, because turns 17 µs apart
are too close to sleep between.

## On links that the kernel shapes

`tests/scale/shaped_links.py --duration 1s`, with MTU 1500 and 1 MiB queues. The scans' rate includes cache hits.

| Miss p99, µs (scans' Gbit/s; packets dropped) | 5 Gbit/s, idle machine, an earlier build | 2 Gbit/s, busy machine |
|---|--:|--:|
| Service alone | 205 | 83 |
| Beside two scans | 279 (3.2; 0) | 150 (1.4; 0) |
| Beside two unpaced scans | 2,687 (1.8; 15,401) | 7,274 (1.0; 29,536) |

A lone scan, paced at 97%, lost 2,333 and 120 packets, its filling included. [credit.md](credit.md#on-links-that-the-kernel-shapes) says why.
