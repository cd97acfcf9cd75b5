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
| -20 | -20 | 0 | 25, 26, 34, 36 | 25, 46, 113, 132 |
| -20 | -20 | 10 | 7, 32, 66, 87 | 19, 96 |

We expected a heavy session to be the cure. Alone it made things worse: bulk threads took the weight, and kept the service itself off its core.
Lowering them alone fails too, beside programs that compute, probably because the service's evictions are bulk work. Both together avoid the worst of each,
and these runs cannot rank the last three rows. We first took -20, -20 and 0, at which a bulk thread weighs one program's share while one urgent thread is busy.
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

So the pools, not the weights, mended `status`, and `start` stayed ten times as slow as natively.

### The weight was the cause

The scheduler's counts showed the service in the queue for a core 39-47% of the time, against 15% natively, while the urgent threads hardly waited.
So the time went after the page had come. A session's weight on a CPU goes to whichever of its threads is there, and that is mostly a bulk one.
A thread that has run for 60 µs beside 87 times its weight is not due again for 5 ms, and a service that sleeps in its misses pays that again and again.

These are runs of `start` on a guest of eight Zen 5 CPUs with Linux 7.3. The variants were switches in one build, and were not committed. Natively the p99 is 5.6-6.8 ms.

| Session | Other changes | Query p99, ms | Service in the queue, % | Bulk workers' cores |
|--:|---|---|---|---|
| -20 | | 39, 51, 79, 170 | 39-47 | 1.0-1.4 |
| -20 | The service's session at -20 too | 4.9, 7.1 | 3-5 | 1.4 |
| -20 | A short slice for the service | 16, 30 | 15-28 | 1.4-1.5 |
| -20 | Bulk at nice 12 | 26, 31, 62 | 20-35 | 0.5-0.7 |
| **-10** | | 5.6, 6.4, 8.3, 10, 10 | 9-24 | 0.6-0.7 |
| -10 | A short slice for the service | 3.8, 4.0, 6.6 | 6-14 | 0.6-0.7 |
| -10 | Real-time urgent threads | 19, 21, 49 | 34-51 | 1.7-1.8 |
| -7 | | 4.5, 5.1, 8.1, 9.2, 16 | 8-23 | 0.3-0.5 |
| 0 | | 65, 73 | 11-15, and the urgent threads 39-47 | 0.3 |
| 0 | Real-time urgent threads | 6.0, 7.1, 7.9 | 11-18 | 0.5-0.6 |

We took -10, the weight of nine programs (34acad0). Real-time threads do no better, and a short slice would change the program's own threads.
The price is that scans get half as much of a saturated host. Programs outside farfence now keep 0.66 of it in `riding`, and `status` beside the writers takes 0.09 s.
On two cores even nine was too much, so the weight is now one program for each core but the first (bc2cdcb), which is seven on this guest.

With that, six runs on a quiet guest gave 4.6-10 ms. While the hypervisor stole 0.03-0.14 cores, runs in turn gave 11-41 ms against 115-461 before.
We did not repeat this on 32 CPUs or on Linux 6.18, and the units' `CPUWeight` is untested under systemd.

With six fleets on two cores, a host's bulk worker has waited 1.1 s for a core. Nice -9 for it was not kept: both forms passed 24 starved tests of ailing donors,
and the query p99 beside two scans on two cores was 17-52 ms against 15-17.

## A neighbour that forks

`farfence bench speed` gave 4.2-4.9 times the lone query p99 beside a program that loops on `fork` and `mprotect` with 2 GiB. That program had never finished a loop.
A changed page must leave the cache before it becomes read-only, so its first `mprotect` wrote 2 GiB back throughout the measurement. The row showed a writer,
whose donors took 1.8 of their two cores, and nothing would have been resident afterwards. The workload now does that first, and reads its pages back.

`crowded_host.py --only forker` also runs that neighbour outside farfence, which is the floor. Cells are the median and range of the query p99, in ms.

| Eight CPUs | Alone | Beside the native neighbour | Beside the far one |
|---|---|---|---|
| Five rounds, nothing stolen | 0.56 (0.41-0.57) | 0.56 (0.44-0.79) | 0.53 (0.50-0.67) |
| Five rounds, 0-0.24 cores stolen | 0.70 (0.67-1.6) | 1.9 (0.76-8.5) | 1.0 (0.71-2.1) |
| Six rounds, 0.01-0.17 cores stolen | 1.6 (0.93-2.5) | 2.9 (1.3-7.3) | 2.8 (1.2-4.0) |
| Eight rounds at 5,000 queries a second, 0.06-0.41 stolen | 18 (5.6-56) | 22 (4.1-71) | 22 (13-61) |

So the far neighbour costs no more than the native one. The service and the pollers waited for a core under 1% of the time. In time stamps of the slowest queries,
single steps such as a `UFFDIO_COPY` or a donor's read took 1-3 ms on a running thread, with the native neighbour too, and more time was stolen beside either.
We infer that the hypervisor is backing the pages that each fork takes. `bench speed` itself, whose donors spin on the same eight CPUs, gave 3.9-8.4 times on a noisy guest.

## CPU quotas

Spinning through misses is charged to the program, and took a service from 0.28 cores to 0.5. So at first a process got no more spinning threads than its quota had whole cores.

| Quota of 0.7, three runs in turn | Query p99, ms | Periods throttled, with its start |
|---|---|---|
| Spinning | 9.4, 14, 36 | 13-14 |
| Sleeping | 3.1, 3.3, 4.3 | 5 |
| No quota, spinning | 1.0-2.1 | |

A service without a quota that is told to sleep is just as slow, and no period was throttled after the start. So the cost was sleeping, and the quota had room for spinning.
The daemon now reads the process's CPU time every 5 ms, and lets it spin while it has used under 94% of its quota, with 12 ms of the quota saved up (4ea1233).
If the cgroup is throttled although the process has savings, others have spent them, and it sleeps for 10 s.

| Quiet guest of eight CPUs, five rounds | Query p99, ms | Service's cores |
|---|---|---|
| No quota | 0.47, 0.42, 0.39, 0.36, 0.72 | 0.39-0.52 |
| No quota, asleep | 1.11, 0.77, 0.72, 0.55, 2.1 | 0.16-0.21 |
| Quota of 0.7 | 0.45, 0.41, 0.37, 0.56, 1.39 | 0.39-0.50 |

Three things failed first. The thread that had filled the memory kept the only counter. Throttling during that filling counted against spinning.
And with 90% and 5 ms, chance stopped the spinning just when the service had a queue: 12-31 ms.
The bound remains that spinning must fit. When the guest was slow it took 0.6-0.8 cores, and the service under the quota was no better than one asleep, or somewhat worse.

## Memory cgroups

The kernel charges a page that the daemon installs to the program. The limit alone does not say how many fit, since stacks, page tables, tmpfs and other runs
count too. So the daemon reads what the cgroup cannot drop, subtracts the frames that it knows of, and confines the runs to the rest, through the limit that they already had.
A scan of 1 GiB in 256 MiB was killed. It now runs at 0.33-0.53 GiB/s, against 0.34-0.43 with `--limit 200M`.

Our first margin was an eighth of the limit, and three programs in 100 MiB were killed in four runs of five. Two causes were mended together: each one's outbox can fill 8 MiB in
milliseconds, and a restarted daemon served them before it had read their cgroups. Version 1 was tested with real cgroups, and version 2 with imitated files.
