# Pools for each class

**Problem.** [Two pools](pools.md) served every process, so a service's miss queued with batch jobs' misses, and its eviction with scans'. In [0.5.0](baselines-0.5.md) the services' access p99 was 58-73 µs alone,
172-193 beside twelve look-up jobs, and 258-279 beside one service with 256 threads. A lone miss also took its pool's lock five times.

All figures are from AMD guests with Linux 7.3, over the **simulated** link. "Busy" means 10 or 20 cores of a machine on which other work shared the caches.

## The design

- **Five pools:** faults and upkeep for each class, and one more for the faults of busy services. Strict turns in one pool would still leave a reply behind a batch visit, which takes 120 µs when it wakes 15 threads.
- **A flood is moved, not slowed.** A run that takes over three quarters of a worker goes to the busy pool for half a second. That pool may have half the cores, or three eighths beside other services.
- **The lock is for waiting work.** A worker that finds one process and no queue enters it with one compare-and-swap. It sets a timer only if the new one is earlier, after the request has left. So a process still takes the lock about twice in each 0.7 ms in which it misses, but not at each miss.
- **A worker that only lacks a core keeps nobody out** of its process. Only one that the kernel calls blocked does.
- **A crowd sleeps.** Threads are nudged while those that would spin, and their workers, fit the cores.

The last three were not timed by themselves.

## What it gained

`full-host --size 64M --job-size 256M --duration 2s --warm-up 3`, on a quiet guest with 24 cores for the host. These are single runs, and include the lock-free miss, the stripes and the donor's threads.
0.5.0's figures are from another guest of that kind, and its look-ups and flood had larger processes.

| Beside 36 services | Access p99 in 0.5.0, µs | Now | Query p99, ms | Neighbours' work | Host's cores |
|---|--:|--:|--:|---|--:|
| Nothing; two runs, and 55-56 in four of the variants below | 58-73 | 70-73 | 0.80-0.82 | | 3.7-3.8 |
| Scans; two runs | 79-87 | 77-85 | 0.86-1.6 | 1.22-1.48 GiB/s | 9.1-9.2 |
| Look-ups | 172-193 | 74 | 0.73 | 71 thousand misses a second, from 85-100 | 8.5 |
| A flood | 258-279 | 66 | 0.94 | 40 thousand, from 23-24 | 11.6 |

The hypervisor took time from the runs of the first two rows. The new pools by themselves, on ten busy cores, took the p99 from 120 to 89 µs beside look-ups, and from 451 to 126 beside a flood, for about one more core.

| Variant; one run each, a constant changed | Result | Kept |
|---|---|---|
| Five workers for batch faults beside services, not three | 86 µs, 97 thousand misses, 10.7 cores | Three |
| Four for scans, not five; three | 72 µs, 1.20 GiB/s, 7.8 cores; 75 µs, 0.80 GiB/s, 6.8 cores | Five |
| Upkeep never lingers | 74 µs, 1.54 GiB/s, and 0.1 cores less for the services' upkeep | No: a busy service waits for its upkeep |
| A margin of 2 for the services' pollers, not 1.1 | 69 µs beside scans, and 55 alone for one more core | No |
| Pollers offer their core after 900 µs, not 30 | No change | No |

So scans are bound by their workers, at about 13 µs a page. **5.5 cores and 0.5.0's rate of scans cannot both be had** until a page costs half of that.

With everything on ten busy cores, a reserved Valkey's p99 beside two DuckDB joins was 1.2-2.6 ms, against 1.5-4.1 before, at three sizes of cache. Beside the same joins outside farfence it was 7.6 ms.
The 11-31 ms that had been seen on an Intel guest did not show in either version.

## A miss, step by step

Median µs after the fault, from clock readings in a scratch build, with 36 services on 20 busy cores:

| Noticed | Decided | Sent | Reply read | Opened | Mapped | Thread leaves its handler |
|--:|--:|--:|--:|--:|--:|--:|
| 0.3 | 3.3 | 8.5 | 26.1 | 26.7 | 30.4 | 32.7 |

The signal takes the thread 21 µs in the median, and 35-40 in one miss of ten. So a bare nudged miss has a p67 of 49 µs on the quiet guest, where ours was 49-52 in four runs and 64-68 in two.
With hints and no writes, ours is 33 and the bare one 23. `farfence_read` is no faster than `farfence_fetch`.

These rivals took turns every 8 ms within one run, so that all met the same noise. Each cell is the p67 of about 20,000 misses.

| Rival | First run | Second |
|---|--:|--:|
| None | 44.3 | 37.8 |
| A free poller reads the socket of a busy one | 43.5 | |
| A poller that expects a reply leaves new faults to a free one | 43.5 | |
| **Both** | **42.7** | **35.3** |
| The first free poller takes every fault, to stay warm | 43.5 | |
| Each process has a home poller, unless that is busy; sockets as above | | 35.9 |
| The same, even if it is busy | | 37.1 |
| The poller rehearses the mapping while it waits | 48.3 | |

A home poller made no step faster. The rehearsal saved 1.6 µs of mapping, and kept the poller busy for 6 more. Both are in the commit "Try a home poller for each process, and rehearsing the mapping".
We also expected a lone service's poller to be cold, but it sent its request 7.7 µs after the fault, no later than a busy one. So hosts still rehearse nothing.

## What went wrong

A worker was preempted in a visit, and its process moved to another pool meanwhile. The visit then set a time for the next turn, which the new pool never read, and the process hung. The simulator found it.
A visit now wakes the new pool if its process has moved.
