# The daemons' weight, and programs' cgroups

## The problem

Linux shares processors out by cgroup or session first. A daemon's nice values counted only against its own threads, and the whole
daemon had one program's share. With every program in a session of its own, 0.3.0 gave a service up to a second of queueing beside busy batch work, and
`status` took up to 32 s beside 200 writers and called live nodes down. A program whose memory cgroup was smaller than its share of the cache was killed.

`tests/scale/crowded_host.py` reproduces each. Except where it says 32 CPUs, the figures here are from 8 CPUs of a busy shared machine, so they are noisy.

## Weight

A service of 2,000 queries a second ran beside nine batch programs on six CPUs, with the donors on two. The variants were switches in one build, and were not committed.
Each figure is one run's query p99, in ms.

| Session | Urgent | Bulk | Batch programs that page at random | Seven that compute, and two scans |
|--:|--:|--:|---|---|
| 0 | -15 | -10 | 38, 82, 95, 117, 235 | 24, 34 |
| -20 | -15 | -10 | 115, 191, 654 | |
| 0 | -20 | -10 | | 738, 923 |
| 0 | -20 | 0 | 10, 18 | 50, 289 |
| -10 | -20 | 0 | | 15, 38 |
| **-20** | **-20** | **0** | 25, 26, 34, 36 | 25, 46, 113, 132 |
| -20 | -20 | 10 | 7, 32, 66, 87 | 19, 96 |

We expected a heavy session to be the cure. Alone it made things worse: bulk threads took the weight, and kept the service itself off its core.
Lowering them alone fails too, beside programs that compute, probably because the service's evictions are bulk work. Both together avoid the worst of each,
and these runs cannot rank the last three rows. We took the values at which a bulk thread weighs one program's share while one urgent thread is busy.
The scheduler's own counts are steadier: the urgent threads' wait for a core fell from 0.26-0.30 s a second to 0.04-0.07.

| Idea | Verdict |
|---|---|
| A short slice for the service's thread | No gain in any variant |
| A spinner that rests after any loss of its core over 15 µs | No gain: 57-250 ms against 52-141 |
| A cgroup for the urgent threads alone | Not built. In version 2, threads can only divide their unit's weight |
| A real-time policy | Not tried. Batch faults use the same threads, and a poller would never give up its core |
| Raising latency-class programs' own weight | It helps, by hand: 8-30 ms against 34-132. But any user may claim that class, so it is left to the operator |

A group's weight goes to whichever of its threads can run, so with no urgent work the bulk threads have all of it. Their number bounds that.
Programs outside farfence keep 0.56-0.63 of the host against as many scans, where half is fair. In one run before, they had 0.85.

The counts also showed two faults in the pools, which were mended there. A bulk worker that only lacked a core was taken for blocked, so more were hired and
the weight was split further. And `sched_yield` passes no core to another group, so a poller held off the service that it had just woken.

| 32 CPUs, three runs in turn, both with the pools | Before the weights | After |
|---|---|---|
| `start`: query p99, ms. Natively 4.1-6.4 | 42, 49, 206 | 42, 44, 68 |
| `status`: the slowest, s | 0.04-0.05 | 0.04 |
| Live nodes called down | 0 | 0 |
| Two copies after a donor's death, beside those writers | Within 4 s | Within 4 s |

So the pools, not the weights, mended `status`. **The goal for `start`, three times native, is missed.** With the pollers mended as well, 8 CPUs gave 18, 40 and 115 ms.
A native service answers all its queued queries in one turn on a core. A far one sleeps at each miss and must win a core again, and a tick is 4 ms there.
The units' `CPUWeight` is untested under systemd.

## CPU quotas

Spinning through misses is charged to the program, and took a service from 0.28 cores to 0.5. So a process now gets no more spinning threads than its quota has whole cores.

| Quota of 0.7, three runs in turn | Query p99, ms | Periods throttled, with its start |
|---|---|---|
| Spinning | 9.4, 14, 36 | 13-14 |
| Sleeping | 3.1, 3.3, 4.3 | 5 |
| No quota, spinning | 1.0-2.1 | |

## Memory cgroups

The kernel charges a page that the daemon installs to the program. The limit alone does not say how many fit, since stacks, page tables, tmpfs and other runs
count too. So the daemon reads what the cgroup cannot drop, subtracts the frames that it knows of, and confines the runs to the rest, through the limit that they already had.
A scan of 1 GiB in 256 MiB was killed. It now runs at 0.33-0.53 GiB/s, against 0.34-0.43 with `--limit 200M`.

Our first margin was an eighth of the limit, and three programs in 100 MiB were killed in four runs of five. Two causes were mended together: each one's outbox can fill 8 MiB in
milliseconds, and a restarted daemon served them before it had read their cgroups. Version 1 was tested with real cgroups, and version 2 with imitated files.
