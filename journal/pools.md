# Two pools instead of threads for each process

**Problem.** 0.3.0 gave every process threads of its own, and let only a quarter of the cores poll. On `farfence bench full-host`, with 36 sleeping
services and 12 scans, that made 482 threads on 16.7 cores. Most of them slept, so a miss woke three CPUs in turn. Access p99 was 266 µs, where a bare
miss takes about 55.

Figures are from 32-vCPU Zen 3 guests with Linux 6.18, over the simulated link. They are single runs unless a range is given. The hypervisor often took
time from these guests, and runs on different guests differ by 20%, so only neighbouring rows can be compared. [performance.md](../docs/performance.md) has the final figures.

## The design

We wanted one loop for both pools, so a pool is a queue of partitions, a roster of workers and a measure of its load.

- **Any worker serves any process.** Giving each poller its own processes is simpler, but then a miss waits behind one 30 µs call while another poller idles.
- **A whole visit counts as a possible block,** and not each call on the address space. That also covers waiting for the partition's lock, and being preempted.
- **A reply finds its partition by the top 24 bits of its id.** Donors echo the id anyway, so the wire format did not change for this.
- **The number on duty is the load plus a multiple of its square root.** We first planned to call in help whenever work was late. A worker that lingers for 50 µs is
  never idle for that long under load, so such a pool could grow but not shrink.

## What went wrong

| We thought | What happened | Now |
|---|---|---|
| A process that has blocked a worker should go to the bulk pool for a while | Under a busy hypervisor every service had 2 ms visits. All of them moved, which made the visits longer still: access p99 713 µs, query p99 1.6 s | Only a fork, or a scan beside a service, moves a process |
| A worker that has been away for 5 ms is blocked | On a crowded host it is only waiting for a core. The pool grew to 110 threads, which split the daemon's share | A worker is added only if the kernel says that the absent one sleeps |
| Relief after 100 µs always helps | On a slow machine there were 12,000 reliefs a second, each costing two wake-ups | The limit doubles while reliefs are frequent |
| Extra workers may stay | A fault test found threads and sockets left after a storm of killed processes | They end after 3 s off duty |
| A partition in the bulk pool may serve its faults at every turn | A starved fault asked for upkeep, which served it again, for ever. The simulator's count of slow reads showed it: 9 of 73 failures, against none | Faults are served only when something has changed |
| A later reply from the same donor proves that an earlier one was lost | Workers read their sockets at their own pace. A tenth of a scan's messages were asked for twice, and a rewriting scan fell from 1.04 to 0.54 GiB/s | Only on the same socket |
| Yielding lets a program have a poller's core | Not across scheduling groups, once the daemon has a high weight | Nothing polls unless a core stands idle |

**Scans were woken by every message.** A scan sleeps on its marker until its batch is in, but the marker was demanded after 5 ms. With twelve scans on the link a batch takes ten times that.
So each scan caught up with its read-ahead and slept on every message, and those wake-ups were 15% of the daemon's time. The marker now waits as long as its queue moves.

## The roofline of a miss

Mean µs, from cycle counters in a scratch build, on a full host without scans.

| Step | Ours | A bare miss |
|---|--:|--:|
| The poller notices, and picks the process | 2.7 | 1 |
| Reading the counter, deciding, building the request | 3.1-6 | 0 |
| `sendto` | 5.5 | 5.5 |
| The injected link, both ways | 7.5 | 7.3 |
| The donor: receiving, looking up, checksum, tag, sending | 10-12 | 7 |
| Receiving, and opening the seal | 4 | 2 |
| `UFFDIO_COPY` | 4.6-5.5 | 4.6 |
| Books, before and after it | 1.2 | 0 |
| Sum | 39-44 | 27 |

In parallel, the thread takes 25-30 µs to get from its fault into its handler, and over 40 in one miss of eight. The miss ends after the later of the two.
Our own code is about a quarter of the sum, and most of that is cache misses on a partition that was last used a millisecond ago.
Beside scans a read also waits 3-9 µs in the link's queues, and every kernel step is a tenth to a half slower.

## The roofline of a scanned page

With eight pages to a message, in µs a page: mapping 2.1, opening 1.4, receiving 0.9, and 2.4 for the request and the books. A write-back adds 7.5, and eviction about 1.5.
So twelve scans at 1.7 GiB/s, a third of them rewriting, need 3.8 cores of workers and 0.7 of evictors, of which 3.2 are the kernel's and the cipher's. With two pollers that is 6.5.
At 2.8 GiB/s the kernel and the cipher alone would take 5.3, so that rate and six cores cannot both be had on this processor.

| Pages in a read, and in a write | Workers | Access p99, µs | Scans, GiB/s | Daemon's cores |
|---|--:|--:|--:|--:|
| 4, 4 | 6 | 77 | 1.80 | 9.0 |
| 6, 3 | 5 | 78 | 1.88 | 8.0 |
| **8, 8** | 4 | 74-79 | 1.32-1.61 | 6.9-7.1 |
| 8, 8 | 3 | 73 | 1.27 | 6.0 |
| 15, 15, with 80% of the link | 3 | 86 | 1.27 | 6.0 |

Shorter messages did not shorten the tail: what they save on the link they lose to a busier machine. These rivals were other values of constants.
On another guest eight workers gave 115 µs and 1.69 GiB/s, and four gave 89 µs and 1.37. So beside services the bulk pool has a fifth of the cores.

## Many threads in one process

The kernel wakes a thread while it holds the userfaultfd's lock, and the wake-up takes 12-15 µs here. So sleeping threads of one process get about 55,000 misses a second
however many workers serve them: with 16 threads a `read` of the userfaultfd took 40 µs and a `UFFDIO_COPY` 56. Each wake-up also walks the list of all waiters, which slowed 1,000 threads until they were [woken in rounds](miss-timeline.md#a-thousand-threads).

## What each change gains by itself

Each row is one run of a small full host, with one thing taken out of the finished code. So differences under a tenth are noise.

| Variant | Access p99 alone, µs | Beside scans | What we did |
|---|--:|--:|---|
| As released | 66-71 | 94-100 | |
| No [nudges](nudges.md) | 114 | 141 | Kept them |
| No nudges, and no early wake-up of the sleeping thread | 111 | 147 | Deleted the early wake-up |
| Donors do not rehearse a read to keep their caches warm | No change | No change | Kept it, since a lone service went from 36 to 46 µs. Deleted the hosts' rehearsal |
| Four bulk workers instead of five | | 84 | Kept five. Four scan at 1.46 GiB/s instead of 1.6-1.8, on 7.0 cores |
| No drain at a scan's marker | | 92 | Kept it, though it shows no gain in p99 by itself. The scans' own CPU time doubles without it |

0.3.0 gives 246 µs beside scans at the full size, so the pools without nudges account for most of the gain, and nudges for a third of what was left.

## What got worse

- Redis's p99 at a paced load went from 3.8 to 45 ms in one run, and from 9.8 to 19.7 ms in another. It comes and goes: on a second machine two alternate runs at 384 MiB
  gave 1.75 and 3.28 ms for 0.3.0, and 43 and 1.75 ms for 0.4.0. We suspected the nudges. But at 256 MiB, where no stall showed, they gave 1.62 and 1.64 ms against 2.42 and 3.01 with `--wait sleep`
  (and 5.11 against 2.75 on a busy machine). The stall was [traced later](store-stalls.md).
- On two cores one scan went from 1.12 to 0.85 GiB/s, and the query p99 beside scans from 4.3 to 12.3 ms. Both were [traced later](miss-timeline.md#two-cores).
