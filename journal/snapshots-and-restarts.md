# Snapshots, large hosts and rolling restarts

`tests/scale/stalls.py` has a benchmark for each. [The last section](#the-figures-of-060) has the figures of 0.6.0.

## Snapshots

Four writers of 1 GiB that fork every 3 s make donors copy 2,048 bodies of 4 MiB each time. That ran on the bulk threads, at raised
priority, in front of every write-back. Writes to clones now wait in a queue for each process, which threads of ordinary priority serve in
turn. The copy also lost its checksums and page locks. Both are in `5cfd038`.

| One run each: the service's query p99 in the median second | No forks | Forks | Writes a second during forks |
|---|--:|--:|--:|
| Eight CPUs shared by all, before | 1.5 ms | 13.1 ms | 5,190 |
| The same, after | 1.6 ms | 17.3 ms | 6,450 |
| Four for the host and four for the donors, before | 1.6 ms | 22.7 ms | 5,060 |
| The same, after | 2.3 ms | 4.9 ms | 8,510 |

The machine's other CPUs were overloaded; in a second run of the first row, that made 4.1 ms with no forks. The second row was a surprise.
Donors that share the service's CPUs still take them for copying, so the benchmark now keeps them apart.

**With 32 CPUs to itself the service gains nothing, and misses its target of 1.5x.** These runs alternated, with half the CPUs for the
donors. The later commit has other changes too. One earlier run timed out.

| | p99 without forks, and with | Writes a second during forks |
|---|---|--:|
| `e72ed34` | 0.7, 3.0 ms; 2.0, 1.8 ms | 10,100; 20,800 |
| `a3d7628` | 0.5, 4.3 ms; 0.7, 2.5 ms; 1.8, 4.0 ms | 23,800; 25,900; 15,800 |

There a donor had enough bulk threads before. We later found two causes of the 2 to 4 ms that remained, both at the donors.

We logged each pause of a donor's urgent thread. During forks they came to 1.3% of its time, and 1.4% of the service's misses were slow. Without forks there were almost none.

- **The catalog's lock.** The last reader hands it to a sleeping writer, which then holds it while it waits for a core. Reads stood 36 times in 12 s, for 2.6 ms in the median.
  Writers now spin first (`8a15e4e`), and two runs had no such wait.
- **A lent core.** The urgent thread offers its core while it spins, and a copy of 4 MiB kept it for milliseconds. A copy now offers it back after each 256 KiB (`4364f00`).
  In three alternating runs with and without a first form of this, the p99 during forks was 0.39-0.71 ms against 0.68-1.74.

| Query p99 in the median second, without forks and with; alternating runs | Before | After |
|---|---|---|
| 24 CPUs that others also used, with the service at real-time priority, µs | 266, 295; 236, 598; 199, 348 | 266, 393; 295, 307; 266, 332 |
| The ratios | 1.1, 2.5, 1.7 | 1.5, 1.0, 1.2 |
| A guest of eight cores, ms | 12.8, 14.4; 7.5, 13.9 | 4.0, 10.1; 3.5, 2.8 |

One second of the first run after had a p99 of 10 ms. **The guest still misses the target in one run of two, for lack of cores.** Copying takes 2.6 cores and freeing the copies 0.7, where
three donors have four cores in all. In a run before these changes, the service's own thread also waited for a core for 0.35 s in each second, against 0.2 without forks.

What was not built:

- **Charging the copy to credit.** Credit is the host's, so the service would pay for its neighbours' forks.
- **Copying single pages.** That removes the work, but needs a new store format, and chains of bodies for a process that forks again.
- **Telling the host that a write waits.** It resends such writes meanwhile. Its bulk pool took 0.69 cores during forks and 0.08 without.

## A host of 47 processes that commit 117 GiB each

The machine was overloaded throughout (load 80 to 190 on 24 CPUs), so only the large steps mean anything.

| Change, each on top of the last | The service's stall | Two copies after |
|---|--:|--:|
| None | 14.1 s | Not within 50 s |
| `PAGEMAP_SCAN` skips empty extents; unwritten ones are confirmed by grants, not syncs (`b22346d`) | 2.5 s, 2.7 s | 4.3 s, 4.8 s |
| Large commitments leave their versions unmapped, so the old daemon exits in 0.1 s, not 1.6; the fleet runs during the takeover | 1.3 to 3.6 s | 1.8 to 4.0 s |
| The smallest go first within a class (with the last, `ac28f84`) | 0.32 s, 0.20 s | 3.7 s, 3.1 s |

The third row looked like a deadlock, and the controller was suspected. In truth the benchmark's neighbours have reservations, so they are
in the latency class too. A service that is itself the last of 47 such processes still waits for all of them, 20 to 70 ms each.

`status` now reads totals that are kept as extents change: it took 193 ms before, and 29 ms after. A donor's change of state still walks a process's extents once.

Asking for it every second still shows when the command shares four CPUs with the service, the host and four donors. In three runs at `a0eb90a`, the query p99 of
the median second went from 0.79, 1.36 and 0.91 ms to 1.02, 1.52 and 1.15. The machine's other CPUs were overloaded, and we did not try it with a core to spare.

## Donors that restart in turn

On 340 machines, writes stalled for 1.46 s. **That was not reproduced, and its cause is not isolated.**

| Suspect | Tried | Longest write |
|---|---|--:|
| The host's logic | The simulator, 223 seeds, with donors away 0.5 to 1.1 s. It is now a scenario | Under 250 ms |
| A restarted donor's audits and page faults | Real donors of one CPU and 2 GiB, 8 hosts, 25 Gbit/s | 176 ms |
| A slow link | 24 hosts and 6 donors, 1 Gbit/s, lightly loaded | 168 ms |
| | 16 hosts and 4 donors, saturated; 60 ms when steady | 298 ms |
| Every host's sync requests at once | The fleet model with a throwaway restart: 280 hosts, 1 Gbit/s, 1 ms each way, no trials | 149 ms |

The model did show the burst: each host sent sixteen requests of 8 KiB, and three restarts dropped 6,500 messages. With one
unanswered for each host and donor (`a3d7628`) they dropped 1,340, and the longest write was 155 ms. The injected link drops what queues for
5 ms. A real path that queues it instead may stall for longer, so this stays the first suspect.

The second is overload that feeds itself. With 28 hosts on links of 100 Mbit/s, accesses took 1 to 2 s with no restart at all. That was
before rates were found from delay, and there, as in the large run, the hosts' least credits added up to twice a donor's link.

## The figures of 0.6.0

The scripts are in `tests/scale`. These are single runs unless stated, on ten cores of a busy AMD guest. Most time a graph service.

| Command | Case | Measured | Target |
|---|---|---|---|
| `stalls.py donor_restarts --hosts 4` | Four donors restart in turn | Longest write 23 ms | 250 ms |
| `stalls.py large_host --seconds 4` | The host daemon restarts under 47 processes that have committed 117 GiB each | A stall of 0.33 s; two copies after 2.2 s | 1 s; 10 s |
| `stalls.py snapshots --seconds 7` | Four writers of 1 GiB fork every 3 s, and share five cores with the service and the daemon | Query p99 **2.7 times** that without forks | 1.5 times |
| `overload.py --phases overload` | Sixteen hosts read all their memory at once, from four donors of 300 Mbit/s; three runs | No donor is called late, and no page has one copy. [A cold start](overload.md#what-is-left) left up to 124 MiB with one | 0 MiB |

Three later runs killed and restarted the daemon under those 47 processes, and the service stalled for 1.7 s in each. Some of that was the script's own wait, and the rest was not traced.
