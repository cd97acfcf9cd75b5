# The test bed for overload

## The problem

[On separate machines](calm-on-separate-machines.md) the fleet fell into a storm, and nothing on one machine could show where its packets went. A redesign of the link needs figures first.
`tests/scale/bed/run.py` now gives them for any build. [The manual](../docs/benchmarks.md#overload) defines them.

**0.7.0 has two states.** While it is calm, messages have one to three pages, and the links are full at half of the load that they could pass. It moves 29-43% of the limit at loads of 1 to 8.
In a storm it moves 3-11%, and that outlasts its cause. A donor's death always brought one, even at a fifth of the load, and no repair ended. No value was wrong in any run.

## What is simulated

The daemons and programs are real. The links are `tests/faults/clients/tunnel.cpp`, a queue of 4 MiB each way for each node, which ignores marks.

| | The user's fleet | The bed |
|---|---|---|
| Hosts, donors, racks | 300, 40, several | 8, 6, 3. So processes scatter over all donors, and have no groups |
| What hosts can offer | 7.5 times the donors' links | The same, by quicker links and not by more hosts |
| A host's processes | 48, of up to 120 GiB | 8 services, 20 scans and 20 that rewrite. Each has 4 MiB, and 1 MiB of cache |
| Processes for each donor | 360 | 64 |
| A donor's link | 25 Gbit/s | 500 µs for each packet and 400 Mbit/s, at an MTU of 9,000. That is 104 Mbit/s of pages, just above the least rate that nodes can find |

So the links are 240 times as slow as the user's, and the daemons' time-outs are not scaled to match. A full queue is two seconds long. The bed is a hard case, and predicts no rate of a real fleet.
Donors are `--unbacked`, and no node polls. Memory is filled on quick links, and the load then rises for 5 s on the slow ones.

**The load.** Services always ask for a tenth of the donors' outgoing links. Jobs ask for the rest of the load, equally each way. A program waits for its pages, so a quicker pace alone presses no harder.
Hence a quarter of the jobs work up to a load of 2, half at 4, and all at 8. The sweeps and the congestion have a load of 1, and the deaths 8.

**The limits.** A message of 15 pages is seven datagrams, and its request or acknowledgement one. A page then costs 317 µs its own way and 34 the other, where a page by itself costs 586 and 503.
Six links, full both ways, pass 32,000 pages a second beside the services' misses. Each written copy counts as a page. A repair's limit is 3 s, and then the dead donors' pages over all the other links.

## 0.7.0

Ranges cover all runs. A spell is 7 s, from 3 s after its change. "Held" is the next 14. A storm is ten verdicts or more. The last column has one run of 0.6.1, which was in a storm throughout.

| Spell | Runs | Pages a second | Of the limit, % | Datagrams over the least | Verdicts against live donors | Pages copied | Services' miss p99, ms | Longest access, s | Cores of 6 | 0.6.1: pages, verdicts |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **Target** | | | 80 | 1.5 | 0 | 0 | At 8, thrice that at 0.5 | Under 1 | | |
| Load 0.5 | 5 | 10,600-12,200 | 70-81 | 2.6-3 | 0 | 0 | 52-56 | 0.07-0.21 | 3.4-4.6 | 127, 273 |
| Load 1 | 5 | 11,600-13,700 | 36-43 | 2.1-2.6 | 0 | 0 | 37-44 | 0.11-0.21 | 3.7-4.8 | 46, 155 |
| Load 2 | 5 | 11,500-13,500 | 36-42 | 2.2-2.6 | 0 | 0 | 40-44 | 0.1-0.21 | 3.7-4.6 | 34, 105 |
| Load 4 | 5 | 9,480-9,820 | 30-31 | 3.3-3.4 | 0 | 0 | 67-80 | 0.2-0.24 | 3.6-4.1 | 29, 79 |
| Load 8 | 5 | 9,530-9,640 | 29 | 3.5-3.7 | 0-3 | 0 | 150-230 | 0.25-0.78 | 3.7-4.4 | 24, 66 |
| Load 8, held, calm | 1 | 9,530 | 29 | 3.5 | 0 | 0 | 110 | 0.37 | 4.3 |  |
| Load 8, held, in a storm | 2 | 1,430-1,670 | 4-5 | 38 | 121-176 | 589-893 | 3,000-3,300 | 9.9-12 | 2.8 |  |
| The load ends, calm | 3 | 9,480-10,300 | 63-68 | 3-3.3 | 0 | 0 | 95-110 | 0.15-0.37 | 3.2-4.3 |  |
| The load ends, in a storm | 2 | 814-857 | 5 | 41-45 | 69-131 | 3,370-6,200 | 2,600 | 21-22 | 2.6 | 26, 153 |
| A donor dies | 2 | 934-1,190 | 3-4 | 27-58 | 184-471 | 212-15,400 | 4,300-4,700 | 11-20 | 3.4-3.7 | 51, 398 |
| A rack dies | 2 | 700-1,110 | 3-5 | 23-64 | 362-370 | 1,150-21,000 | 6,100-7,200 | 19-27 | 3.0-3.8 | 34, 513 |
| Congested | 2 | 199-202 | 3 | 44 | 126-133 | 0 | 8,600 | 9-9.1 | 1.7-2.1 | 12, 21 |
| The congestion ends | 2 | 1,350-2,100 | 4-6 | 12-19 | 703-781 | 3,650-8,030 | 10,000 | 13-15 | 2.4-2.6 | 10, 46 |
| Round trip 0.1 ms | 2 | 11,000-11,500 | 34-36 | 2.7-2.8 | 0 | 0 | 62 | 0.13-0.18 | 4.0-4.1 | 144, 286 |
| Round trip 10 ms | 2 | 14,200-16,600 | 44-52 | 1.8-2 | 0 | 0 | 52-56 | 0.12 | 3.7-4.0 | 55, 180 |
| Round trip 40 ms | 2 | 4,860-4,880 | 15 | 2.5 | 0 | 0 | 52 | 0.11 | 2.5-2.9 | 34, 107 |
| Round trip 60 ms | 2 | 3,500-3,550 | 11 | 2.4-2.5 | 0 | 0 | 73 | 0.1-0.11 | 2.4-2.7 | 18, 80 |
| Round trip 200 ms | 2 | 2,530-9,120 | 8-27 | 1.7-2 | 0 | 0 | 210-230 | 0.23 | 2.3 | 13, 73 |
| Pauses | 2 | 9,110-9,800 | 28-30 | 2.8-3 | 0 | 0 | 73-80 | 0.13-0.16 | 3.8-4.0 | 167, 265 |
| Two weak donors | 2 | 1,140-1,300 | 4-5 | 26-27 | 69-104 | 216-1,470 | 2,800-6,100 | 6.2-7.1 | 2.2-2.3 | 133, 235 |
| A late donor | 2 | 1,110-1,920 | 3-6 | 22-36 | 100-155 | 5,110-9,840 | 2,600 | 3.7-4.2 | 2.5-2.8 | 149, 230 |
| Cold fill, calm | 1 | 8,760 | 46 | 3.5 | 0 | 0 | 110 | 0.56 | 5.3 |  |
| Cold fill, in a storm | 1 | 2,110 | 11 | 25 | 194 | 13,300 | 3,600 | 18 | 3.5 | 248, 2,059 |

| Outcome | Limit or target | 0.7.0 |
|---|---|---|
| A donor's repair | 11 s | Unfinished after 36 s, twice. Of 130,000 pages, 200 and 15,000 were copied. At a load of 0.2, 27,000 |
| A rack's repair | 24 s | Unfinished after 70 s, twice. Of 260,000 pages, 1,200 and 21,000 were copied |
| The earlier pace, after the load ends | 2 s | 5-6 s if there was no storm, and otherwise not within 20 s |
| The same after the links fell to a fifth for 10 s | 2 s | Not within 20 s, twice |
| The cold fill: half, 90% and all of the programs | 10 s | 20, 23 and 24 s when calm. In a storm, under half after 40 s |

The ratio of the services' p99 flatters 0.7.0: it is 2.8-4.0 when calm, but only because half load fills the links too. A miss needs about 1.5 ms.
`bench full-host` needs the whole machine, and was not run.

### Sweeps with few programs

0.6.1 has no rate to compare above. So these single runs have 24 jobs on quicker links, with a limit of 55,000 pages a second, or 41,000 beside the weak donors:
`--hosts 2 --services 2 --pairs 6 --services-share 0.02 --packet-us 250 --sweep-load 8 --seconds 5`. Neither release had a storm.

| Pages a second | 0.1 ms | 10 ms | 40 ms | 60 ms | 200 ms | Pauses | Two weak donors | A late donor |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.1 | 25,700 | 18,400 | 1,250 | 904 | 213 | 19,500 | 11,200 | 20,800 |
| 0.7.0 | 33,100 | 28,700 | 1,290 | 856 | 4,010 | 21,700 | 21,900 | 22,300 |

Both fall off a cliff between 10 and 40 ms, and leave the links nine tenths idle. At 200 ms the jobs' small caches bound any design.

## Where the time and the datagrams go

Jobs wait for over 90% of the time from a load of 1 up, and nothing uses a disk. Each column is one run. A cell is the share of the donors' links' time that was asked for, in %, inwards / outwards. What exceeds 100 in all is dropped or queued.

| | Load 0.5 | Load 8, calm | Load 8, storm | A donor dies | Two weak donors | A late donor | Cold fill, storm |
|---|--:|--:|--:|--:|--:|--:|--:|
| First writes (in) | 52 | 46 | 24 | 11 | 6 | 30 | 39 |
| Repeated writes (in) | 0 | 0 | 119 | 34 | 74 | 29 | 111 |
| Writes to a third donor or more (in) | 0 | 0 | 34 | 8 | 16 | 9 | 18 |
| Acknowledgements (out) | 36 | 40 | 11 | 7 | 10 | 9 | 18 |
| Reads | 37 / 47 | 43 / 50 | 3 / 20 | 4 / 17 | 1 / 6 | 3 / 13 | 0 / 1 |
| Second reads, and refusals | 0 / 0 | 0 / 0 | 13 / 24 | 16 / 22 | 6 / 10 | 4 / 9 | 0 / 0 |
| Trials | 1 / 1 | 1 / 1 | 32 / 8 | 15 / 8 | 38 / 15 | 36 / 15 | 23 / 10 |
| Probes, of sessions and paths | 0 / 0 | 0 / 0 | 3 / 0 | 3 / 1 | 3 / 1 | 3 / 1 | 4 / 0 |
| Pings, which test marks | 7 / 7 | 7 / 7 | 4 / 3 | 4 / 4 | 2 / 2 | 3 / 3 | 0 / 0 |
| Heartbeats | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 | 1 / 1 |
| Grants, syncs and frees | 0 / 0 | 0 / 0 | 2 / 2 | 3 / 2 | 3 / 2 | 2 / 1 | 1 / 1 |
| Between donors, mostly pulls (both) | 1 | 2 | 6 | 33 | 16 | 48 | 17 |
| **Datagrams a second** | 20,600 | 21,800 | 35,500 | 18,100 | 18,200 | 24,800 | 27,600 |
| Of those, narrowed, % | 0 | 0 | 74 | 54 | 69 | 69 | 71 |
| Pages in a first write | 1.6 | 1.0 | 1.7 | 2.4 | 1.8 | 1.7 | 1.4 |
| Links busy, % | 99 / 92 | 99 / 100 | 100 / 77 | 97 / 91 | 100 / 65 | 98 / 87 | 99 / 48 |
| Their queues, ms | 19 / 7 | 42 / 38 | 1,700 / 160 | 1,100 / 570 | 1,900 / 48 | 1,200 / 560 | 1,300 / 49 |
| Dropped on the way in, % | 0 | 0 | 57 | 24 | 42 | 28 | 52 |
| Cores: hosts, donors, programs, tunnel | 1.9, 0.7, 0.4, 0.6 | 2.3, 0.7, 0.4, 0.5 | 1.7, 0.5, 0.1, 0.7 | 2.1, 0.7, 0.1, 0.5 | 1.1, 0.4, 0.1, 0.5 | 1.3, 0.7, 0.1, 0.6 | 2.1, 0.5, 0.2, 0.5 |
| Hosts' wake-ups for each page | 1.8 | 2.6 | 12 | 24 | 9.6 | 7.5 | 15 |

## The seven loops

A review of the code had named these. The bed counts what they send. No build with one of them removed was tried, so sizes are shares of traffic, and not proof of cause.

| Loop | Seen | Size |
|---|---|---|
| 1. Less rate, more packets | Yes | It is all of the calm loss. At a load of 8 each message has one page, which allows 32% of the limit, and 29% is reached. The queue grows with the processes, from 10 ms to 40-75 |
| 2. More delay, more window | In part | With few programs, a round trip of 200 ms gave 4.7 times the pages of 60 ms. With many it gave 2.6 and 0.7 times. In a storm it cannot be told from the next |
| 3. Timeouts do not slow the sender | Yes | Repeated writes alone ask for 20-170% of the incoming links in most storms, and up to 62% of all packets are dropped there |
| 4. Lateness is answered with traffic | Yes, the widest | In a storm, 49-74% of all datagrams are narrowed, so a page takes four packets for one. Trials ask for 10-50% of the incoming links, second reads for up to 38%, probes for 2-9%, and heartbeats for 1-4% |
| 5. The deeper the queue, the less patience | Its result | 3-39 verdicts a second, mostly "silent", behind queues of 0.7-2 s, or 7 s in congestion. Up to a sixth are "down" |
| 6. Verdicts add load, and stop repair | Yes | Writes to further donors ask for up to 44% of the links, pulls for up to 46%, and grants, syncs and frees for up to 8%. Status counted all memory as single when each death's watch ended |
| 7. Verdicts walk all extents | No | A process has two extents here |

Three things were not on that list:

- **Below about 5 Gbit/s, no message has over four pages** (`kLongestMessage`, `kFewestPagesPerMessage`). That alone allows 76% of this limit, and six pages allow 84%.
  A build with 15 in place of 4 gained nothing in the full bed. With 32 jobs and no services it reached 61%, with writes of nine pages, but reads of 3.3. Four times the cache made neither longer.
- **Pings take 6-7% of the links each way** while the fleet is calm and has services.
- **A repair starts a storm by itself,** at a load of 0.2. On links ten times as quick, with few programs and little load, repairs ended in 6.7 s. So the bed does see a repair end.

## The model

`fleet_model overload --packet-cost` puts the same links in front of the donors for 20 s. These have the bed's shape at full load, and three seeds:
`--hosts 8 --donors 6 --processes 48 --stored 4G --link 1Gbit --untold --reading-scans 20 --rewriting-scans 20 --faults 128 --latency 100us --lasts 20s`.

| Links | Pages a second | Pairs of host and donor that are shunned, of 48 | Spare copies | Miss p99, s |
|---|--:|--:|--:|--:|
| 250 µs for each packet | 19,200-20,300 | 0 | 0 | 0.15-0.29 |
| 500 µs | 12,500-15,200 | 0.3-3 | 31-133 | 1.5-1.7 |
| Bytes alone, with the same rate of whole messages | 24,300-26,300 | 0 | 0-8 | 0.31-0.34 |
| 750 µs | 4,500 | 17-21 | 586-743 | 5.1-5.5 |
| Bytes alone, likewise | 17,900-20,400 | 0.4-1.5 | 106-130 | 0.9-1.2 |

**So it now shows a storm, and one that is too mild.** It begins between the same costs as on real daemons, which were calm at 250 µs and in a storm at 750. But it moves several times their pages.
The model has no transport, so nothing is narrowed or probed, and its paging is a sketch. It also gets the full load at once. Judge a design on the bed.

With 300 hosts of 36 writers on 40 donors, at an MTU of 60,000, it was calm at 25 µs for each packet, with 1.4 pages in a write. At 60 µs a donor stored 52 MB/s, near the real run's 60, and hosts made 482 spare copies in 15 s,
but shunned only five pairs of 12,000. All its donors were equal, where the real run's were not. A run at 120 µs was given up after 17 minutes.

## How far to trust it

**The census.** In a run of 0.7.0 with no drops, it counted 128,600 pages written, 34,491 read and 525 heartbeats, and so did the donors' own counters. It named a purpose for all but 21 of 147,138 packets.
0.6.1 encrypts nothing, and there the rule for grants, frees and syncs was right for all of about 260 messages. Audits count as grants, and lists as frees. The bed uses no key: a session's would also need a node's private one.

**The machine was busy,** with a load of 50-210 on its other 26 cores, of an Intel guest. The bed's six were its own, but shared memory and the kernel's locks with the rest.
That may have raised the cores used, and tipped a run into a storm. In 61 spells of 0.7.0, cores counted as a limit in 5, all calm. Storms took 1.7-3.8 cores.
Calm rates at loads of 4 and 8 repeat within 4%. Whether a storm begins does not repeat, so run a design several times. The tunnel works in rounds, which adds up to 0.2 ms each way.

## Shapes that were tried

| Links | Result with 0.7.0 |
|---|---|
| 250 µs for each packet | No storm, and five of six cores busy |
| 750 µs | A storm at half load, so no calm figure to compare with |
| 500 µs, with spells of 7 s alone | The storm at a load of 8 was missed, since it can take over ten seconds to begin |
| 600 µs and an MTU of 60,000, as on the separate machines | 34% at half load, and a storm at 8 |
| 80 µs and an MTU of 1,500 | Cores were the limit. Messages of one page cost little more there, and there was no storm |
