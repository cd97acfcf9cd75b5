# Repair's pace, and services' tail as a donor dies

## The problem

With eight donors on eight cores under load, 6-8 GiB took 13-19 s to repair, and the query p99 doubled meanwhile.

## Where the time went

The small case here is `bench full-host --services 2 --size 256M --threads 6 --rate 3000 --jobs 2 --job-size 2G --donors 5 --until-repaired`, on 20 cores of a busy AMD guest, over the simulated link.
Five donors share five of those cores, and 1.8 GiB is repaired. Times include 3.1 s of grace.

The first guess was the syncer's own work. But by the kernel's `schedstat`, pullers ran for 0.8 cores and waited for one ten times as long. Spinning readers had 2.9 cores, and Linux seldom gives a lighter thread the core that one offers.
When a bulk thread does get it, the reader waits out its turn. So one cause gives both the slow repair and the long tail, and it goes where a donor has cores to spare:
in `bench failure`, which does not confine donors, the query p99 was 0.17-0.19 ms through two deaths, and 0.18-0.37 steady.

| Tried, one run for each figure | Two copies in, s | Access p99, µs | Scans, GiB/s | Kept |
|---|--:|--:|--:|---|
| Before | 5.6 | 70 | 1.19 | |
| Readers never spin | 4.0 | 97 | 1.45 | No: the access p99 is the main figure |
| That, with an idle-class thread that keeps the core awake | 4.4, 4.4 | 89, 106 | 1.34, 1.11 | No: waking the reader costs as much |
| A fixed window of 48 pulls, not 8 | 4.8 | 57 | 1.30 | No: it would flood a slow link |
| A window that covers 3 ms of credit, and halves on a timeout | 4.8-5.7 | 69-95 | 0.82-1.09 | Yes, and in the rows below |
| Bulk threads and pullers yield every 60 µs | 6.0 | 49 | 0.70 | No: scans lose a third |
| Further pullers help only while the first is behind | 5.6 | 67 | 1.17 | Yes, and in the rows below |
| Pullers make up for 1 ms of lateness | 6.0, 6.1 | 57, 65 | 1.19, 0.79 | No |
| The first puller weighs as much as four bulk threads, and a host has 30 jobs, not 16 | 4.8, 5.2, 6.0 | 71, 55, 47 | 0.90-1.12 | Yes |

Among the kept rows the differences are within the spread, which follows whether two spinning readers happen to share a core.

## The large case

`bench full-host --services 3 --threads 8 --rate 6000 --size 2G --jobs 2 --job-size 10G --donors 8 --warm-up 1 --only killed --until-repaired`, three times at `68be283d`, on a quiet AMD guest of 32 vCPUs, over the simulated link.
The eight donors share eight cores, and use them all. About 6.5 GiB had two copies again after **9.2, 10.4 and 10.4 s**, grace included, so the target of 8 s is missed. The cause is probably the one above.
Meanwhile the access p99 was 93-97 µs, the query p99 2.0-2.2 ms and the longest read 18-32 ms, and scans made 0.55-0.59 GiB/s. No older version was timed beside it.

## For each core

With no other load, three donors repaired 2 GiB at their share of the link, 12 Gbit/s each. That took 3.5-4.0 core-seconds at both ends, or 4.4-5.0 Gbit/s a core, and a quarter of it was waking threads:
four pullers, once summoned, all woke for every pull. With helpers that leave again it takes 2.5-2.7, or **6.5-6.9 Gbit/s a core.**
The roofline, estimated from four copies, two checksums and two authentications of each page, is about 11. Longer pulls would come nearer, but demand reads wait behind them.

## The silence

Writes to a dead donor wait for the 60 ms after which it is called silent. Through two deaths in turn the longest write of any process took 60 and 73 ms, and the longest in about 25 single deaths took 93.
A service with 30% writes held no query for over 10 ms in two runs. In two other runs, in which the steady tail was long too, one took 54 and 64 ms. That was not traced.

## No walk holds up a fault

A change in any donor's health walked every extent under the partition's lock. It now takes 256 at a time, and a change of size takes none.
The view itself must change at once, since replies are judged by it. So a copy that the walk has yet to doubt already reads as incomplete, and status counts the whole process as unchecked meanwhile.
