# 0.6.0 on separate machines

## The question

With several hosts to each donor, and one scan of 100 GiB of real pages, do services keep their hits and their tail through a donor's death, a restart of every node in turn, and two deaths together?
And are the programs that two deaths take just those that `at-risk` foretold?

One machine cannot answer that. The scan's two copies need 200 GiB, and ours has 125. Its nodes also share their cores, and a killed process is no dead machine, since its kernel goes on answering.

## The size

A borrowed machine has at most eight cores and 32 GiB, of which a donor can lend about 29. The scan and the other programs take about 270 GiB, which must still fit, with the room kept for repair, after two deaths.
That makes thirteen donors. Three hosts to each make 39: one of eight cores for the scan, and the rest of two.

Before that, the scripts ran on one machine, and then on a small fleet, to learn what the tunnels between the machines carry. That fleet has ten donors, since hosts keep processes in groups only with more than eight.

## The small fleet

Ten donors of four cores, four hosts of two and one of eight ran `c4413f16` for eight minutes, with a scan of 12 GiB and the same faults.
None of 44 million accesses was wrong, and nothing was refused. `at-risk` named 12 of the 240 programs, and 11 of those lost pages. The two deaths were 0.3 s apart, so the twelfth may have got a new copy in between.
The others' longest access was 0.14 s around the deaths, 0.04 s as donors restarted, and 0.59 s as their own host daemon did.

It left these leads, none of them traced:

- The dead donor's 9.4 GiB took 86 s to repair. Most was one group, which has one source and one target, so one tunnel carried it, at about 0.95 Gbit/s.
- The scan read from that same source, and sank from 170 to 50 MiB/s. After the source had been silent for 55 ms, the scan got 10 MiB/s for 9 s.
- The empty donor that replaced it got almost no copies for 44 s after it had taken its memory. Nodes were restarting for the first 26 of those.
- `status` took 0.1 s, but 1.6 s with one machine dead, and 3.1 s with two, of which one was a seed.

## The full run

This is **one run** of `cdfdd7c5`, on virtual AMD machines whose speeds can differ twofold. `link` was not set. The fleet was 74% full.
**That is not the final code.** The last changes to scheduling, polling and the length of writes (`864dac2f` to `b758cb74`) came after it, and have not run on separate machines.

Each host ran `tests/scale/load.py`: 36 graph services of 8 or 32 MiB with a quarter reserved, eight small scans, and four recorders. Some of each had three copies, or `touch`, or both.
That is 1,120 queries a second, **far below a full host's load**. One host also had the scan of 100 GiB, with no limit, in 2 GiB of cache.
`check.py` judged every access of the recorders. The other programs checked each read themselves, and kept only each second's figures. `phases.py` summed them up.

### What the tunnels cost

They were measured with sockperf and iperf3, before any daemon ran. Their largest packet is 60,000 bytes.

| | Small fleet, two pairs | Full fleet, three pairs |
|---|--:|--:|
| Round trip of a page, median | 1.3-1.7 ms | 1.3-2.4 ms |
| Its p99 | 3.9-4.0 ms | 2.6-3.8 ms |
| One flow's rate | 1.6-1.8 Gbit/s | 0.7-0.9 Gbit/s |
| The receiving machine's cores at that rate | 0.6-1.1 | 0.5-1.1 |

So a service's p99 here is about one round trip of a tunnel, and a change of tens of microseconds cannot show.

### Answers

**None of 1.8 billion accesses was wrong, and nothing was refused.** The recorders made 81 million of them, and 178,000 forks.

**`at-risk` named 110 of the 1,824 programs, and just those lost pages.** None of them had three copies. They waited until the two donors were forgotten, and then got `SIGBUS`.
We chose the worst of the 15 pairs that we asked about, and it spared the scan. The others would have taken 0 to 79 processes, and three of them the scan, which lay on 22-25 pairs of these small donors.

### Hits and tails

The hits and p99 are those of the four busy services of each host. A p99 is the median service's, in the median second and then in the worst. The table leaves out those 110 programs.

| Phase | Hits | Access p99, ms | On the scan's host | Query p99, ms | Longest access of a service, s | Of a recorder or small scan |
|---|--:|--:|--:|--:|--:|--:|
| No large scan, 26 s | 97.0% | 2.1, 2.3 | 2.1, 2.9 | 11, 14 | 0.06 | 0.11 |
| It writes, 28 minutes | 97.4% | 2.1, 3.2 | 1.8, 7.0 | 10, 26 | 0.16 | 0.74 |
| A donor is destroyed | 97.4% | 2.3, 4.1 | 2.3, 4.3 | 12, 25 | 0.10 | 0.70 |
| The scan reads, 6 minutes | 97.4% | 2.1, 3.1 | 2.7, 7.0 | 10, 28 | 0.12 | 0.65 |
| Donors restart, 3 s apart | 97.4% | 1.8, 2.0 | 2.4, 5.6 | 8, 10 | 0.10 | 0.16 |
| Host daemons restart, 0.6 s apart | 97.0% | 2.0, 2.5 | 2.3, 3.9 | 11, 16 | 0.37 | 0.47 |
| Two donors are destroyed, 0.4 s apart | 97.4% | 2.3, 3.6 | 2.7, 4.6 | 13, 46 | 0.22 | **1.24** |

With three copies or `touch`, the median second's p99 was within 15% of the others' in each phase. The restarts were orderly ones of the daemons, and did not wait for `ok-to-stop`.

The first donor's 21 GiB or so had two copies again after 161 s. An empty donor took its place after 51 s.
The two deaths left 30 GiB short of a second copy. Third copies were back after 45 s, while 12 GiB still lacked a second.

### Misses and gaps

None of these was traced.

- **The last repair was not seen to end.** We ran out of time after 96 s, with 4.2 GiB left and falling.
- **The scan was not read whole after the last faults.** It checked 170 GiB in all, at 229 MiB/s, with one full pass after the first death. Every other surviving program read all its memory back at the end.
- **The scan wrote at 61 MiB/s,** after starting at 133. The first death came 28 s before it had finished.
- **When all hosts filled their memory at once,** up to 13 programs at a time waited over a second for a frame, and status showed `LONG_WAIT`. One waited for "a fault that is served and does not end". It was over within 35 s.
- Status showed `CACHE_HELD` then, and now and again later, though we stopped no program.
- After the two deaths, a recorder's access took 1.24 s, and a small scan's 1.12 s. The run's longest `fork` took 4.3 s.
- With no fault, hosts called a donor silent 247 times in 29 minutes, which made brief single copies, once of 2 GiB. The hypervisor took about 0.3 cores from each donor.
- **One host's machine was lost** soon after the first death, with its record. We did not cause that, and do not know what did. So the figures are of 38 hosts.

The small fleet cost 9 core-hours, and the full one 139. About 20 of those went on unplanned pauses between the faults.
