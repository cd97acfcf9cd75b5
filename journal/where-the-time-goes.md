# Where the main job's time goes

## The question

With 300 hosts of 48 processes on 40 donors, each a machine of its own, how far is each phase of the main job from what the links allow, and what do the last hosts wait for?
One machine cannot tell: its nodes share 32 cores, so every wait there is for a core.

## The run

This is **one run** of d8f815d2, on 341 borrowed virtual AMD machines, after a trial on nine. `tests/scale/main_job.py` played each machine's part, and `main_job_table.py` summed up.

**It is at full size in machines and processes, and in nothing else.** That was what we could afford: the run cost 91 core-hours.

| | The user's fleet | This run |
|---|---|---|
| Hosts, processes on each, donors | 300, 48, 40 in racks | The same, with ten racks |
| A host | Many cores, 64 GiB of cache | **One core**, of which the hypervisor took a fifth, and 192 MiB |
| A donor | 2 TiB | Four cores, 13 GiB |
| A process | Up to 120 GiB | 36 services of 8 or 16 MiB, and 12 scans of 12 MiB, each with a quarter cached. A host's services make 1,120 queries a second |
| The network | 25 Gbit/s, 6 µs there and back | Tunnels that use the machines' own cores, 2.1 ms there and back |

So every host was overloaded, which makes it a hard case and no forecast. [One full host](where-a-miss-waits.md) with enough cores has a table of its own.

**How the limit was counted.** Before any daemon ran, all 300 hosts at once sent to donors by bare TCP, and then received. The mean host reached 72 and 91 MB/s, which includes what the tunnels cost its core.
A phase's limit is the bytes that it cannot avoid, in the slower direction, at that rate: two copies of what does not fit the cache, and one read of it for each pass. It leaves out the services' queries, which go on meanwhile.
A request's limit is the bare round trip of a page. The repair's is 3 s to notice, and the dead donor's 10 GiB or so at the rate of the other 39.

## The table

Times are seconds from when each host began the phase. The shares are means over the hosts, each until it finished or the 90% mark came. Nothing uses a disk.

| Phase | Limit | Half | 90% | Last | The core: daemon, evictors, programs, tunnels and the rest, stolen, idle | Service threads waiting, on average: for a core, a frame, the link, a donor, a worker |
|---|--:|--:|--:|---|---|---|
| Services fill their memory | 7.0 | 78 | 94 | 111, and **one never did** | 34, 4, 7, 33, 21, 1% | 8.5, 16.7, 1.3, 1.0, 0.3 |
| Scans write, and pass twice | 3.9 | 84 | 129 | 204, and three unfinished | 28, 2, 11, 36, 22, 1% | 7.7, 0.0, 2.7, 0.1, 0.4 |
| The same, as a donor dies | 3.9 | 87 | Not reached | 31 of 296 unfinished | 28, 2, 10, 37, 22, 1% | 7.5, 0.0, 3.0, 0.1, 0.4 |
| The repair, from the death | 3.5 | 101 | 105 | 108, when the watch ended | As above | |
| Services read everything back | 2.8 | 19 | Not reached | 47 of 265 unfinished | 24, 2, 6, 42, 22, 4% | 15.2, 3.0, 7.4, 0.5, 1.4 |

"Unfinished" means that the run ended first, 340 s after its start. Late hosts began each phase late, so the phases overlap across the fleet, and the last two are cut short.
The repair's times are when each host last had any single copy, for whatever reason. Donors were 2.8 of their four cores busy throughout, half of that in the daemon.

| Requests of the busy services, ms | Limit | While filling | Beside scans | As a donor dies |
|---|--:|--:|--:|--:|
| The typical miss, over the whole run | 2.1 | 4.9 | 4.9 | 4.9 |
| Access p99, at 97% hits | About 2.5 | 13 | 5.6 | 6.5 |
| Miss p99 | 5.1 | 98 | 42 | 44 |
| Query p99 | | 3,050 | 91 | 104 |

Each p99 is that of the median second of a service. Queries arrive on a schedule, so theirs includes the backlog.
None of 805 million accesses was wrong. That counts only the 15,005 programs that ended by themselves. The run's end cut off 2,995, and no allocation was refused before it.

## Why the last were last

- **Not their machines.** The last tenth had the same bare rates as the middle tenth, within 4%, and as much stolen.
- **A backlog that feeds itself.** In the scans' phase, 11 services at a time waited for the core on the last tenth, against 7.7 on all hosts. Scans yield to services, and got under 2% of the core. That is the fence at work.
- **One host collapsed.** Twelve of its services never filled their 8 or 16 MiB. Its daemon took 42% of the core to write 206 pages a second, while nine evictors waited for the core and 31 threads for a frame. The cause was not traced.

## What it shows

1. **Hosts were busy, so each must do less for a page.** The daemon took 280 µs of processor time for each page that it moved while filling, and 330 beside scans. That includes what its sends cost in the kernel. The phases took 11 to 22 times their limit.
2. **Overload is taken for failure.** Before any donor died, hosts called one late 7,029 times, silent 2,517 times and far slower than its peers 2,769 times. Eight donors drew 84% of all such verdicts. Those that we looked at had lost 0.2-0.3 cores to the hypervisor, and the others about 0.1.
   Writes go around such a donor, and its copies are then made good. By then hosts had "repaired" 100 GiB of extents, ten times what the death took, and 1.5-6.5 GiB had a single copy at every look after the first 15 s of filling. So false alarms cost both traffic and safety.
3. **Status stayed usable.** It took 1.2-5.2 s, and all 300 hosts answered each time that we looked.
