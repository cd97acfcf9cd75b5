# Calm on separate machines

## The question

Do 300 host daemons of 48 processes and 40 donors in ten racks stay calm through a common start, an overload, a rack's loss and a rolling upgrade from 0.6.1, with no wrong read? And where does the main job's time go now?

[The last run](where-the-time-goes.md) took overload for failure. The [windows](donor-windows.md) and the verdicts have been rebuilt since, and only [the model](false-alarms.md) has tried them at this size.
One machine cannot tell. Its 14,400 programs would have 32 cores, and hosts and donors that share cores stall together, so none sees another fall behind.

**The answer is no.** No read was wrong and no page was lost. But the fleet was in a storm from its first fill to the end, and the upgrade was not shown at this size.

## The run

This is **one run**, on 116 borrowed virtual AMD machines, after a trial on nine. It cost 156 core-hours, and the trial 9. `tests/scale/main_job.py` played each node's part, and `main_job_table.py` summed up.
The code was dcc0f348, with [a change to the windows](#the-windows-open-too-slowly) that was then dropped, and without [the fix](#what-fed-the-storm) that the run led to.

**It is at full size in daemons and processes, and in nothing else.**

| | The user's fleet | This run |
|---|---|---|
| Hosts, processes on each, donors | 300, 48, 40 in racks | The same, with ten racks. Four hosts shared each machine, and its tunnel |
| A host | Many cores, 64 GiB of cache | Two cores of its own, of which the hypervisor took a sixth, and 192 MiB |
| A donor | Eight cores or more, 2 TiB | Four cores, of which it took up to two, and 13 GiB |
| A process | Up to 120 GiB | 36 services of 8 or 16 MiB, and 12 scans of 12 MiB, each with a quarter cached. A host's services make 560 queries a second |
| The network | 25 Gbit/s, 6 µs there and back | 2.6 ms there and back. Each machine's packets pass through **one thread**, at some 20 µs of processor time for each that comes in |

**We sized it wrongly.** The last run was short of hosts' cores, so we doubled those and halved the queries. The trial had four hosts to a donor and was nearly calm. The run had 7.5, and the donors' tunnels filled.
So the overload was not ours to switch on and off. The planned one, of unpaced programs and busy loops, reached only four hosts and eight donors, since the other hosts were still at their scans.

**How the limit was counted.** Before any daemon ran, all hosts at once sent to donors by bare TCP, and then received. The mean host reached 46 and 67 MB/s.
A phase's limit is the bytes that it cannot avoid, in the slower direction, at that rate. The repair's is 3 s to notice, and the rack's 36 GiB at the rate of the other 36 donors. A request's is the bare round trip of a page.

## The table

Times are seconds from when each host began the phase. The shares are means over the hosts, each until it finished or the 90% mark came. Nothing uses a disk, and what the kernel spends on sending counts for the sender.

| Phase | Limit | Half | 90% | Last | A host's cores: daemon, evictors, programs, tunnels and the rest, stolen, idle | Service threads waiting, on average: for a core, a frame, the link, a donor, a worker |
|---|--:|--:|--:|---|---|---|
| All start, and every host sees every donor | | | 3.4 | 4.6 | | |
| Services fill their memory | 11 | 83 | 110 | 279 | 33, 6, 5, 14, 15, 26% | 1.9, 21.6, 1.6, 0.3, 0.2 |
| They serve, as the last hosts fill | | | | | 15, 2, 8, 10, 18, 47% | 1.8, 2.5, 2.0, 0.2, 0.2 |
| Scans write, and pass twice | 6.2 | 149 | 211 | 25 of 290 unfinished | 20, 2, 8, 12, 19, 39% | 2.0, 0.0, 2.6, 0.2, 0.2 |
| The same, as a rack dies | 6.2 | Over 72 | | None of 273 finished | 37% busy, 17, 47% | 1.3, 0.0, 4.4, 0.4, 0.3 |
| The repair, from the death | 6.1 | Over 102 | | No host was seen to finish | | |
| All read everything back | 3.7 | Over 35 | | 41 of 300 finished | 32% busy, 17, 51% | 0.5, 0.1, 8.8, 0.7, 0.4 |

The start's times are those at which a status ended, so they are upper bounds. The last phase includes the unfinished scans: 98% of the services did read everything back. In two rows the script mixed up processes whose numbers had been reused, so they have no split.
The rack's four daemons were stopped by a signal. Donors were 2.1-2.6 cores busy from the fill on, of which the daemon took 1.1, and their tunnels' one thread about 0.7.

| Requests of the busy services, ms | Limit | While filling | Serving | Beside scans | As a rack dies |
|---|--:|--:|--:|--:|--:|
| The typical miss, over the whole run | 2.6 | 6.1 | 6.1 | 6.1 | 6.1 |
| Access p99, at 96-97% hits | About 3 | 5.6 | 3.7 | 10 | 4.7 |
| Miss p99 | | 15 | 10 | 29 | 15 |
| Query p99 | | 33 | 18 | 61 | 23 |
| The longest access of any service | | 1,070 | 2,030 | 3,720 | **5,170** |

Each p99 is that of the median second of a service. None of 651 million accesses was wrong. That counts the 15,849 programs that ended by themselves. The run's end cut off 1,423, of which none had reported a wrong read.
In the phase of the death, 332 scans were refused for lack of room, with the cause.

## Why the last were last

- **In the fill, a slower machine.** The eight last hosts were those of two machines. The hypervisor took 60% of the very last one's cores, and 35% of the last tenth's.
- **Otherwise they waited for others.** Hosts were idle for a quarter to a half of the time. A donor's tunnel took in 22,000-47,000 datagrams a second while they filled, and most writes had one page.
  So a donor stored 60 MB/s, where bare TCP had passed 340. The phases took 8 and 24 times their limit, and that is what stands in the way.

## The storm

| Phase | Seconds | Verdicts against live donors | Of those, "down" | GiB that status counted as single, at the median look |
|---|--:|--:|--:|--:|
| The start | 18 | 672 | 0 | 0 |
| The fill | 70 | 17,598 | 214 | 8 |
| Serving | 25 | 11,004 | 32 | 16 |
| Scans, and the planned overload and recovery | 140 | 57,152 | 2,468 | 30-61 |
| The rack's death | 80 | 12,859 | 766 | 68 |

These go by the schedule, which most hosts were behind. Up to the planned overload, eight donors drew 92% of the verdicts. They had lost 0.7-1.8 cores to the hypervisor, and the median of the others 0.4. So they were truly behind.
But hosts went around them, took them back and went around them again, and donors pulled 24 GiB before any had died. At 34 of 65 looks, some host waited because it could reach no holder of a page. `ok-to-stop` said no from the fill on.

`status` took 4.2 s, and 7.4 at worst. It found all 300 hosts at each of those looks, and missed one live donor at three of them. So [the hundreds that it called silent](status-cost.md) among starved, made-up nodes did not show here. That was not traced further.

## The upgrade

A fresh fleet of 0.6.1 then ran on the same machines. **It collapsed at its start.** Hosts passed 18,000 verdicts in the 15 s before any program ran, against 672, and only 36 of 300 had filled their memory after 147 s. Its longest access took 12 s.
The 40 donors were upgraded on schedule, without waiting for `ok-to-stop`. Only 19 hosts reached their turn. None of 53 million accesses was wrong, but 3,923 of 11,028 programs were cut off.

In the trial, all 16 hosts and four donors were upgraded beside scans. None of 20 million accesses was wrong, and the longest took 0.34 s. Its end cut off 72 of 768 programs.

## What fed the storm

We counted the datagrams that reached the donors during the upgrade. Most hosts had 0.6.1 then, but the rules below had not changed since.

| Of those that came in | Share | Why |
|---|--:|---|
| Probes, which ask whether the donor has restarted | 22-28% | One followed any request that had no reply within 3 ms |
| Narrow requests, or their pieces | 25-37% | A reply that was 10 ms late had pages cut into datagrams of 1,232 bytes, in case the path dropped large ones. This share includes short requests, which would have come anyway |

Behind a long queue that is nearly every request. The model has no transport, so it could not show this. Both waits now grow by twice the time that replies have lately spent on the way (`PathDelay`). A wait at the donor does not count.

We then made the storm on one machine, with a tunnel that charges by the packet: four hosts of 36 programs fill their memory on ten donors, which pass 2,200 packets a second each way, and two of them 550. The links are **simulated**, the machine was overloaded, and each figure is a run of 20 s, taken in turn.

| | Datagrams for each page written | Pages a second | Donors called silent |
|---|--:|--:|--:|
| Before | 11.5, 17.3, 15.0 | 1,390, 830, 660 | 84, 148, 247 |
| After | 10.2, 4.7, 8.0 | 1,220, 1,950, 1,430 | 93, 6, 66 |

So it helps, and [is no cure](bugs/full-donor-links-cause-a-storm.md). It has not run on separate machines.

## The windows open too slowly

In the trial, 0.6.1 filled the median host in 30 s, and the new code in 74. We guessed at cold memory, but a second try on the same machines was as slow.

A host's busy processes all have a share of each donor's window, but only those that use that donor widen it. So with 40 donors it grows by a twentieth in a round trip, and not twofold. Any pause of 8 ms on the way halves it, and each process is left with one page under way.

We tried growth by time: a window that is needed gains half of itself in each round trip, if its replies' pages come to less. Thirty-six programs filled their memory through a simulated tunnel that pauses for up to 12 ms, on an overloaded machine.

| Pages a second, in single runs | 4 donors | 20 donors | Extents with one copy, in three seeds of `test_rest.py`'s overloaded donors |
|---|--:|--:|--:|
| 0.6.1 | 6,800, 4,660 | 3,410, 3,640 | |
| The shared windows | 2,320 | 1,130 | 97, 143, 112 |
| They gain a half, as in the run | 4,130 | 3,850 | 322, with the first seed |
| They double | 4,620 | 3,020 | |
| A half, unless the reply waited mostly at the donor | | | 202, 173, 189 |
| Nor if replies have lately done so | | | 155, 193, 159 |
| Nor if they have lately waited 4 ms there | | | 195, 132, 255 |

**None was kept,** since each gives a donor that is behind more work. So the run's storm may have been worse for it. We think not by much, since its writes had mostly one page anyway.
With eight donors and less load on the machine, three runs in turn gave 0.6.1 7,270-7,690 pages a second, and the shipped code 3,240, 5,540 and 7,580. [It stays open](bugs/pauses-keep-windows-shut.md).
