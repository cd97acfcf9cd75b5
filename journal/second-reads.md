# A slow answer costs one more round trip

**Problem.** A read takes about 30 µs, but the other copy was asked only after 700 µs and three heartbeats' round trips. On a busy machine a donor's thread loses its core for milliseconds, and [that was a third of the slowest misses' time](where-a-miss-waits.md).
A write waited 71-82 ms when a donor died, and a read behind a policer 540 ms. All links here are **simulated**.

## When to ask

| Option | Outcome |
|---|---|
| At the p99 of the round trip | Not built. On a busy machine a tenth of all reads meet a stall, so the p99 is the stall |
| **At three times the median of that donor's reads** | Kept. About one modelled read in thirty is then asked twice |
| At twice the median | No better: a miss p99 of 909 and 1,196 µs in the table below |
| Both copies at once | Not kept. See below |

These are six services alone, with `--busy`, on twelve cores of a machine whose other twenty were in use. Each figure is one run of 2 s.

| | Miss p99, µs | Query p99, ms |
|---|--:|--:|
| Before | 2,032, 1,491 | 6.0, 3.9 |
| No early read, with the rest of this change | 1,737, 1,802 | 4.9, 5.2 |
| Early reads | 582, 455 | 4.6, 4.5 |
| Early reads, and no limit on any second read | 1,008, 541 | 5.5, 3.3 |
| Both copies at once, with no limit | 207 | 3.7 |

The query p99 hardly moves, since it is mostly the service's own thread that waits for a core.

On a whole guest of 32 vCPUs, `bench full-host --size 64M --job-size 256M` gave less. The rows took turns in this order, and still used the lock for an early read.

| | Busy, as a donor dies: miss p99, µs | Query p99, ms | Quiet, beside scans: access p99, µs | Miss p99 | Host's cores |
|---|--:|--:|--:|--:|--:|
| No early read | 2,982, 2,294, 2,851 | 7.0, 6.2, 7.8 | 77, 79, 80 | 344, 393, 360 | 6.5, 6.6, 6.6 |
| Early reads | 2,556, 2,163, 2,490 | 5.7, 6.6, 6.5 | 81, 84 | 377, 446 | 6.6, 6.7 |
| Both copies at once | | | 84, 82 | 377, 451 | 7.5, 7.7 |

So asking both costs the host a core and doubles the donors' reads, and gains nothing on a full host, whose links are never idle. We did not build a test for idle links for the sake of a light, busy host.
Early reads seemed to cost the quiet host 4-5 µs. Each took the partition's lock and read its log on the polling thread, so they now use a ring of their own (`host/paging/fetching/early_reads.h`).

The final code then took turns with itself, but for early reads and the 8 ms below, with `--size 32M --job-size 256M --warm-up 4`. Donors had their stand-in threads by then. No read was wrong.

| | Without | With |
|---|--:|--:|
| Busy, beside scans: miss p99, µs | 893, 868, 664 | 516, 397, 397 |
| Its query p99, ms | 3.9, 3.6, 2.3 | 3.4, 2.4, 2.3 |
| Quiet, beside scans: access p99, µs | 91, 95, 82 | **97, 96, 88** |
| Its query p99 | 934, 975, 811 | **1,081, 991, 868** |
| Its host's cores | 7.1, 7.2, 6.7 | **7.5, 7.8, 6.9** |
| Quiet, as a donor dies: access p99 | 95, 93, 84 | 91, 92, 85 |
| Its query p99 | 983, 983, 836 | 1,196, 958, 819 |

So they may still cost a quiet host a few µs, though only one of its two phases shows it. We keep them, since they take 40-55% off a busy one's miss p99.

## The limit

We first let early reads draw on [the account of second reads](staying-calm.md#second-reads), with 448 reads in advance in place of 64. The modelled overload then sent 1.9-2.0 times its usual messages for six seconds, where 1.3 is allowed.
So they have their own account, for the whole host: one for every six reads, and 64 in advance. That gave 1.27. Sending none to a donor that is suspected or distant gave 1.22, against 1.23 before.

A donor that has promptly answered a later read has no queue, so a repeat to it is under no limit once the read is 4 ms old. At first only the donor that was last asked counted.
But that one is suspected, and gets no new reads. Behind the policer the longest access then took 537, 436 and 141 ms, against 542, 539 and 513 before.
With any copy's donor it took 212, 168, 578 and 583 ms, on far busier cores. So the long wait is rarer, and **not gone**. We suspect spells in which every thread waits, so that no later read is asked.

## Writes beside a dead donor

| Option | Outcome |
|---|---|
| Call every donor silent sooner | Not built. Silence starts the clock of a repair, and large fleets call sound donors silent too often already |
| Take the kernel's "port unreachable" for a death | Not built. It would speed up the benchmark, whose donor is a killed process, and no real loss of a machine |
| **Go around a busy donor after 8 ms without any answer** | Kept. It must have given 200 answers a second, and a donor of another domain must answer a later heartbeat |

Such a donor is only *late*: nothing is copied, and any answer ends that. The 8 ms grow by twice its latest delays, so a false alarm is seldom repeated.
The outbox waited 5 ms after each change of the map, and this takes two. It now waits 1 ms.

| Longest write of any process as a donor dies, ms | |
|---|--:|
| 0.6.1, on a whole guest, quiet and busy | 66-78, 89-104 |
| A whole quiet guest, without the 8 ms | 80, 77, 79 |
| With them | 14, 21, 22 |
| With them, on a busy guest, six runs | 27-48 |

A host that only writes finds the death at its first timeout, 20 ms later.

## What scans add

This is one modelled host with 27,000 misses a second and four donors. Its twelve scans read 13.5 Gbit/s, and four of them write that back, which is five times as much writing as on the real full host.

| | Access p99, µs | A read's p99 |
|---|--:|--:|
| No scans | 50 | 26 |
| Scans that only read | 51 | 30 |
| As above | 59 | 47 |
| Writes of two pages | 58 | 44 |
| All messages of three pages | 56 | 40 |
| Of two | 54 | 35 |
| No bursts to catch up | 59 | 47 |
| Streams that are twice as slow | 60 | 51 |

Only shorter messages help, and [on real daemons](miss-timeline.md#what-each-change-gained) four pages in place of five already cost the scans a tenth, for no gain that showed. So the pace is unchanged.
Of the 23 µs that a typical miss has over the least, [5.5 are spent behind scans on the link](where-a-miss-waits.md).
