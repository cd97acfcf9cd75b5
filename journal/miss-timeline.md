# Where a miss's time goes on a full host

**Problem.** With the [pools](pools.md) and [nudges](nudges.md), access p99 beside scans was 89-96 µs against a floor of 60-68, and miss p99 was over 500.
Means of each step had not shown why, since the tail is made of other misses than the mean.

So a scratch build (`a05ec3e`) stamped every miss in the program, the host and the donor, and joined the stamps afterwards. Figures are from 32-vCPU Zen 3 guests with Linux 6.18,
on `bench full-host --size 64M`. Runs on different guests differ by a tenth or more, so compare only within a table.

## The timeline

Mean µs among the misses in each band, on the final code. At 97% hits the middle column sets the access p99.

| Step | 20th-40th percentile | 60th-75th | 90th-97th |
|---|--:|--:|--:|
| From the fault until a poller sees it | 1.7 | 3.8 | 11 |
| Picking the process | 3.8 | 4.7 | 5.8 |
| Deciding, and the request's tag | 3.5 | 3.8 | 4.6 |
| To the donor: 4.4 on the link, and the rest in sockets | 11 | 12 | 15 |
| In the donor | 2.8 | 3.1 | 3.9 |
| Back to the host: 4.7 on the link, and the rest in sockets | 12 | 18 | 23 |
| Of which behind scans' pages on the host's link | 0.9 | 4.6 | 5.5 |
| Of which waiting for a busy poller | 1.2 | 4.2 | 5.5 |
| Opening the seal, and the books | 3.2 | 4.1 | 4.6 |
| `UFFDIO_COPY` | 5.7 | 8.9 | 12 |
| **From the mapping until the access is over** | 2.9 | 13 | **196** |
| The whole miss, with what is between these stamps | 58 | 90 | 295 |

The hypervisor was busy in this run. In quiet ones the last row was 47-56, 74-85 and 200-220.
Our own code and the cipher are about 16 µs of the middle column. The rest is the link and the kernel, which the floor has too, and the scans.

## What each change gained

| Change, by itself | Gain | Kept |
|---|---|---|
| A service's read leaves before the policy studies the miss | Deciding fell from 6.5-7 µs to 2.7 | Yes |
| Read-ahead in shorter messages | The table below | Five pages |
| Prefetching the partition's state into the processor's cache | None | No |
| Leaving a turn to a poller that is free | About 1 µs | No |
| One more poller | 2 µs, for 0.6 of a core | No |
| Donors' bulk threads stay awake between requests | None in p99 | No |
| The injected link counts from a packet's arrival | 2 µs, but by flattering the link | Reverted (`5082041`) |

| Pages in a message of read-ahead | Access p99, µs | Miss p99 | Query p99, ms | Scans, GiB/s | Wait on the link, µs |
|---|--:|--:|--:|--:|--:|
| 8 | 85-88 | 557-590 | 1.0-1.1 | 1.66-1.69 | 13 |
| 6 | 81 | 590 | 1.03 | 1.62 | |
| **5** | 72-78 | 422-455 | 0.82-0.90 | 1.48-1.57 | 6-8 |
| 4 | 73-79 | 401-451 | 0.83-0.90 | 1.31-1.46 | |
| 4, with four workers instead of five | 69 | | | 1.28 | |
| 4, with six workers | 76 | | | 1.59 | |
| Short messages, but two or three to a turn | 82 | | | 1.63-1.68 | |

The services' p99 comes before the scans' rate, so we gave up a tenth of that rate for an eighth of the p99. [An earlier trial](pools.md#the-roofline-of-a-scanned-page) had found no gain
from short messages, but it added workers as it shortened them.

## The tail is threads that have lost their core

In one miss of ten, the page is mapped and its thread is not running. A record of context switches showed who had the core. In each second, services were preempted 4,755 times by
other services, 1,385 times by scans, 837 by the scans' evictors and 633 by their own. Half of the host's CPUs were idle meanwhile. We infer that the guest's scheduler takes
a halted vCPU for one that the hypervisor has preempted, and so wakes a thread on a busy one. With hints there was a fifth as much, since a fault gives up the core and a hint does not.

We tried four cures, three runs each in turn. None is distinguishable from noise, so none was kept. They are switches in the scratch build.

| Variant | Access p99, µs | Miss p99 | Query p99, ms |
|---|---|---|---|
| None | 93, 80, 82 | 1,343, 475, 463 | 3.93, 0.93, 0.93 |
| Evictors have `SCHED_BATCH`, so that they never preempt | 80, 81, 80 | 999, 446, 451 | 2.69, 0.92, 0.89 |
| Evictors do not spin after an order | 82, 78, 76 | 455, 496, 434 | 0.93, 0.95, 0.86 |
| A nudged thread yields as it spins | 81, 78, 80 | 459, 487, 430 | 0.89, 0.89, 0.85 |
| Scans have `SCHED_BATCH` | 79, 80, 73 | 451, 455, 438 | 0.89, 0.93, 0.84 |
| All four | 81, 85, 76 | 442, 483, 471 | 0.89, 1.02, 0.89 |

The first two runs met a busy hypervisor. What would help is choosing the CPUs of users' threads, which is not ours to do. [A later study](threads-without-a-core.md) does it for a moment.

## What bounds the scans

The pace beside services is 60% of the link, or 1.75 GiB/s, and five workers fall just short of it. Their time is 55% kernel, 14% cipher and 31% our own code and libc.
`sendto` is 20%, and half of that wakes a donor's thread, which only loopback charges to the sender. `UFFDIO_COPY` is 17%.
No function of ours has over 2.3%. We infer that most of our share is cache misses, as a partition passes from worker to worker.

So we let the worker that takes a reply also ask for the next message, which halves its visits and keeps a scan on one worker. That is the switch `CHAIN`.

| GiB/s, three runs in turn | As released | Chained |
|---|---|---|
| Eight scans on two workers and eight vCPUs | 0.89-1.03 | 1.02-1.22 |
| The full host | 1.49, 1.54, 1.40 | 0.91 (a busy hypervisor), 1.53, 1.71 |
| One scan alone | 2.61-2.65 | **1.00-1.06** |

A lone scan then never spreads over the pool. It could have been limited to hosts with services, but the gain there is within the noise, so we dropped it.

## Two cores

With everything on two cores, one scan had fallen by 10-20% since 0.3.0. Counters showed seven faults on pages in flight for each batch, and three quarters of those were asked of the other copy
after 3 ms. Donors' bulk threads were switched in half as often as in 0.3.0. They had lost their short slice when their nice value changed, so a request waited out another thread's slice.

| GiB/s; means | A quiet guest, 24 runs each | A busy one, 6 | A very busy one, 12 |
|---|--:|--:|--:|
| 0.3.0 | 0.90 | 1.06 | 0.89 |
| Before | 0.87 | 0.92 | 0.63 |
| **Donors' bulk threads have a short slice** | 0.89 | 1.02 | 0.73 |
| And a bulk worker counts as held up after 3 ms, not 0.3 | 0.90 | | 0.86 |
| The host's bulk workers have a short slice too | 0.85 | | 0.86 |
| Donors' short slice, and idle workers do not help with a batch | 0.85 | | 0.82 |

Single runs vary by 20% on the quiet guest, and threefold on the last. We had first blamed workers that are held up, the rate finder, and the window of pages in flight. Changing those gave nothing that repeated.
The services' query p99 on two cores had a different cause, [the daemon's weight](processor.md).

## A thousand threads

To wake one thread the kernel walks the list of all that sleep on the userfaultfd, and each entry is on another thread's stack. So 1,000 threads made a third of the misses of four.
Now, while a crowd's reports are being read, pages are mapped with `UFFDIO_COPY_MODE_DONTWAKE`, and one call wakes every thread when the queue is empty. Those few whose pages
are still on their way fault again. A round needs no timer, since threads that are not woken cannot refill the queue.

These are three alternate runs of `bench random` on eight vCPUs of a Zen 5 guest with Linux 7.3.

| Threads | Thousand misses a second, before | With rounds | Miss p99 before, ms | With rounds |
|--:|---|---|---|---|
| 64 | 51-63 | 60-71 | 2.0-2.6 | **4.2-5.2** |
| 200 | 38-44 | 63 | 8.9-10 | 10-12 |
| 1,000 | 10-12 | 34-45 | 151-231 | 104-122 |

The first version began a round after any 64 reports in a row, and gave the first row. So a crowd is now 128 different threads, and 64 are served as before.

Sixteen threads stay near 55,000 misses a second, because each wake-up holds the userfaultfd's lock for 12-15 µs. Threads that spin avoid it: with a reservation, 4, 16 and 64 of them
made 64-79, 68-92 and 50 thousand. Their bound is the partition's lock.

On 32 vCPUs the final code made 43-51 thousand with 1,000 threads, which is 1.2-1.4 times the rate of four. In the [last check](promise-check-0.4.md), 300 threads that shared 1 MiB of cache
had longest waits of 0.9 and 1.4 s, against 0.3 and 0.4 s before. Rounds and [a stricter overdraft](half-speed.md) both came in between, and we did not find out which it was.
