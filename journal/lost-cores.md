# When a daemon's thread loses its core

**Problem.** On a busy machine, [the slowest misses](where-a-miss-waits.md) waited milliseconds for one donor's reader, or one host's worker, that had no core. And on a host with no idle core nothing polled, so every miss paid for waking three threads.

Rivals took turns every 0.3 s within one run of `bench full-host`, and each had about 2 s in all. The link is **simulated**, and times are µs.
The *whole guest* has 32 Zen 3 vCPUs and Linux 6.18, and ran `--size 64M --job-size 128M`. The *small* one is 12 vCPUs of a Zen 5 guest with Linux 7.3, whose others were overloaded, with 10-12 services.
Every row already [asks the other copy early](second-reads.md). These are single runs, so a tenth in a query p99 is noise.

## A stand-in on each donor

While readers keep stalling, one more thread wakes every 200 µs. It answers the requests on the socket of any reader that has taken no step for 60 µs. It changes no affinity, so it should work against a hypervisor too, which was not measured.

| Whole guest, `--busy`, beside scans | Access p99 | Miss p50 | Miss p99 | Query p99 | Of that, for a donor |
|---|--:|--:|--:|--:|--:|
| None of this entry's changes | 84 | 65 | 1,292 | 3,843 | 446 |
| **All of them** | 89 | 68 | 502 | 3,037 | 80 |
| All but the stand-in | 87 | 66 | 1,268 | 4,353 | 574 |
| It looks every 100 µs | 87 | 67 | 581 | 3,147 | |
| All but the timers without a lock | 89 | 68 | 548 | 3,069 | |
| All but the turn after a worker that is held up | 85 | 66 | 508 | 2,854 | |
| A worker counts as held up after 50 µs, not 100 | 89 | 68 | 575 | 3,355 | |
| Four pollers, not 3.3 | 81 | 64 | 464 | 3,358 | |

Asking the other copy is not enough alone. We infer that both donors are too often without a core at once, and that second reads run out.

The first stand-in looked whenever a reader was awake. On a quiet guest that took the median miss from 46 µs to 48-50. So now it looks only for 0.5 s after a reader has stalled for 0.5 ms.
That too [proved costly](who-takes-the-core.md#what-had-got-slower), and was changed.

## The host's workers

- **A read's deadline is known before it leaves,** and a worker that is held up has its process visited by another, which sets the timer. Before, a worker that lost its core in `sendto` kept both its socket and the deadline.
- **A polled process's timer needs no lock.** Every miss now sets one. A worker that lost its core with the pool's lock would stop all the others.

Neither shows in the table, because the host's workers were only 1-3% of the tail there. We kept them for the stalls that they rule out. A worker that stops between claiming a page and mapping it still holds up that one miss.
Nobody may take the page from it, since it could then map an old version later.

## One poller never rests

| Small guest, with a busy loop on each of the host's seven cores | Faults nudged | Access p99 | Query p50 | Query p99 | Scans, GiB/s |
|---|--:|--:|--:|--:|--:|
| Nothing polls without an idle core | 0% | 156 | 365 | 6,000 | 0.17 |
| All on duty poll | 97% | 68 | 315 | 8,435 | 0.14 |
| And never offer their cores | 97% | 66 | 310 | 7,352 | 0.11 |
| **One polls** | 98% | 60 | 248 | 4,554 | 0.14 |
| One polls, and never offers its core | 98% | 59 | 258 | 7,581 | 0.13 |

A service that wakes on a poller's core waits behind it, so one is best. It costs such a host half a core, which batch work gives up.

We first kept it however busy the machine was. At a load of 200-270 on 32 vCPUs, three services then had a query p99 of 8.5 ms against 2.9 without it, nearly all of that behind the poller.
So it rests while over three threads for each of the machine's cores are runnable. That bound lies between the two cases, and was not tuned or timed. It does not see a crowd that is confined to a few cores of an idle machine.

## Keeping cores awake

With `keep-cores-awake`, a thread of the idle class spins on each core while services miss. The guest should then see which cores are free, and seldom wake two services on one.
On the small guest beside a scan, the query p99 went from 1,453 to 1,038. The whole guest did not bear that out, so it is off by default.

| Whole guest, beside scans | Access p99 | Query p50 | Query p99 | Scans, GiB/s |
|---|--:|--:|--:|--:|
| **Off;** two runs | 89, 91 | 225, 231 | 944, 920 | 1.23, 1.20 |
| On | 73, 75 | 194, 203 | 1,007, 1,136 | 0.98, 0.87 |
| **Off,** `--busy` | 101 | 264 | 3,109 | 0.97 |
| On, `--busy` | 114 | 282 | 8,133 | 0.72 |

The threads must be the daemon's own. In another session they had as much weight on a core as a bulk worker, which halved the scans.

## What gained nothing

| Idea | Result |
|---|---|
| A poller that only sends (the commit "Try a poller that only sends", and its revert) | Whole guest, with 3.5 cores stolen: miss p50 105 against 65, since one sender cannot keep up. Small guest: 49 against 49 |
| Batching across processes | Not built. A poller finds a second fault waiting only while it is busy, and one call for several messages would save only the entry to the kernel, of a send's 6-11 µs. One message for several processes would need a new kind of request |
| Two pollers at most, to save cores | The same run: access p99 231 against 83 |
| Moving a worker that is held up to another core | Small guest, busy: query p99 11 ms against 7.7. We infer that the mover then waits in `sched_setaffinity` |
| The daemon and the evictors keep to some of the cores | Whole guest: query p99 562 against 597 alone, and 4,121 against 3,037 when busy |
| Bulk workers have `SCHED_BATCH` or `SCHED_IDLE` | Small guest: query p99 1,840-1,845 against 1,451. We infer that their group's weight still counts, and that they keep a core for longer |
| Pollers and readers have `SCHED_FIFO` | Small guest: they starved the donors' bulk threads, and scans fell from 1.2 to 0.1 GiB/s |

## A host with one core

Filling 36 services there woke the standby 111,000 times in 31 s, which took 8% of the core. With under four cores it now looks every 2 ms at most.
