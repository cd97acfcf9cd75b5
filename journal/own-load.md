# Keeping our own traffic out of heartbeats' way

**Problem.** Jobs that start together filled slow links' queues before any rate was found. Heartbeats waited there for over 60 ms, and [sound donors were called silent](bugs/cold-start-makes-single-copies.md).

| Option | Outcome |
|---|---|
| More patience with heartbeats | Not tried. Every real death would stall writes for longer, and the queues would still overflow |
| A low first rate | Tried earlier. It helps only once, and slows the first scan on a fast link |
| One window for each donor, shared by a host's processes | Not tried. Each reply would have to wake another process, in a fair order |
| A window for each process, which follows the queues that its replies have met | Kept. It replaces one that began at 384 pages, and never fell below 60 |

The queue is measured by kernel timestamps, so a donor that is short of cores shrinks no window. A host keeps 15 pages in flight whatever the delay, which may be other people's doing.

## Measured

All nodes were on four cores of a busy machine, and tc shaped links to 200 Mbit/s with queues of 4 MB. Each cell is one run, unless it has two figures.

| | Before | After |
|---|--:|--:|
| Eight hosts start a job together on three donors: donors called silent | 8 times in the first wave after a rest | Never in 11 waves |
| Sixteen scans start together behind one host's link, without and with the window for read-ahead, s | 25, 4.8 | 3.7, 3.8 |
| Ten minutes of jobs and forking services on six hosts and nine donors, with two waves in three on slow links | Not run | In 38 waves, no donor was blamed, and no byte lacked a copy |

## What it costs

- After 100 ms of rest, a flow needs three round trips to have 120 pages in flight again. The effect on scans' speed was not measured.
- Behind a queue of over 8 ms that other traffic keeps, a host moves about 15 pages in a round trip, until that delay counts as the path's own.
- Each process may still have one page on its way. Enough of them on a slow enough link make a queue of 60 ms.

The fleet model uses the window for writes, but tells it of no queue.
