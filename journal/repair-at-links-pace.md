# Repair at the links' pace

**Problem.** In the model, 1.5 TiB took 77 s to repair with no scans and 121 s beside them, and ten minutes took links of 10 Gbit/s. The targets are 45 s, 90 s, and ten minutes at 3 Gbit/s, with services' worst second within 1.2 times steady.

All figures are **simulated**. The full size takes half an hour a run, so they are from smaller stores with groups scaled alike, and are scaled up by arithmetic beyond the 3.2 s of grace.
For the old code that gives 76 s where the full size took 77-81, but 95 where it took 121 beside scans.

## The roofline

Each of 39 donors must send 39 GiB on average, which is 17 s at four fifths of 25 Gbit/s. But each is the only source for what it shared with the dead donor, and the closest pair shared 2.85 times the mean.
The targets are as uneven, since a group goes to one. And repair took half of a link at most.

## Each change

An eighth of the size, with few misses and no scans: `fleet_model kill --seed 1 --uneven --stored 192G --group-extents 512 --reading-scans 0 --rewriting-scans 0 --faults 200`.

| | Closest pair over the mean | Seconds | Scaled up |
|---|--:|--:|--:|
| Before | 2.85 | 12.3 | 76 |
| Repair takes what services leave, up to 80% | 2.85 | 9.1 | 50 |
| And new groups avoid close partners | 1.96 | 8.1 | 42 |

**The share.** A donor now holds the replies to several pullers back as it does those to several hosts, so that they wait in its socket and not in front of services' reads.
Beside paging, repair first left that 30% of the link. On links of 2 Gbit/s the faults' worst p99 then rose from 430-442 µs to 467-557 in four seeds of five, so paging keeps 40%.

**Partners.** Hosts tell each donor what it shares with whom, and hear its sixteen closest partners. A new group's second donor is none of those, up to half of the choice.
At first a host told of a new pair only in its next routine heartbeat. With 200 hosts and 16 donors, the closest pair had 1.69-2.03 times the mean by chance, 1.47-1.71 so, and 1.13-1.15 once hosts told within 10 ms.
With 40 donors it stays at 1.6-1.9. There one group is 0.4 of the mean, and the model starts all 14,400 processes within 2 s. The balancer's moves do not mind partners.

| Not built | Why |
|---|---|
| Smaller groups | Two deaths would hit the largest processes twice as often |
| Each source has one target of its own | The targets would be even, but that pair would then share twice as much |
| A group's repair goes to several targets | The balancer would copy most of it again. It is what would help most now: the last targets finish alone |

**Short pulls.** A pull of eight pages takes 87 µs at 3 Gbit/s. With the larger share, the access p99 rose from 60 µs to 101 in the worst second, where the old code had 78. Pulls of at most 25 µs, or two pages, gave 73.

**More copies at once.** A target filled eight, which often all waited for one busy source. At a sixteenth of the size the copying took 3.0 s with eight, 2.7 with sixteen and 2.6 with 32. Sixteen were kept.

## Against the targets

These were run before the last two changes, and not again after them.

| Case | Size run | Scaled up | Target | Access p99: steady, worst second |
|---|---|--:|--:|--:|
| 25 Gbit/s, few misses, two seeds | A quarter | **48 s, 53 s** | 45 | 50, 58 µs |
| 25 Gbit/s, full hosts' misses, no scans | 1/32 | Too small to scale | | 54, 62 µs |
| All hosts scan, two seeds | 20 donors, and 1/16 for each | 77 s, 74 s | 90 | 59, 62-63 µs |
| 3 Gbit/s, few misses | An eighth | 400 s | 600 | 60, 129 µs. With short pulls, **76** at 1/128 |

So 45 s is missed, because the last sources and targets finish alone, and the target beside scans is met only by arithmetic that flattered the old code by a quarter. On slow links the worst second is 1.27 times steady.

**Larger fleets.** 1,000 hosts and 133 donors repaired a death in the model, with four small processes and 200 misses a second on each host. That took 168 s to run. 3,000 and 400 gave no first figure in 230 s.

**On real daemons.** `bench full-host --duration 2s --no-floor --only alone,killed`, on a quiet AMD guest of 32 cores over the simulated link, with only these changes and those to windows and reads. Three of six runs were lost to a time limit.
The access p99 was 68-69 µs before (two runs) and 67 after (one), and as a donor died 86-90 and 88. A real repair was not timed against the old code.

`one_machine.py calm` with 300 real hosts and 40 donors did not finish within its minute there, with either build, so **that fleet is not shown.** With 60 and 12, no donor was called late or silent, a death was repaired in 3.9 s, and no read was wrong. A local cluster has at most 1,000 nodes.
