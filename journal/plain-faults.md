# Faults that take no lock

**Problem.** A miss took its partition's lock four times, and waited there for other misses, for eviction and for repair. Each also walked all outstanding misses, and first touches were mapped under the lock.
[The manual](../docs/miss-path.md) has the protocol that replaced this. Figures are from 32-vCPU AMD guests over the **simulated** link, with the new pools, stripes and donors in place.
The lock-free path was not timed by itself against the locked one, since those changes came together.

## Choices

| Question | Chosen | Set aside, unbuilt |
|---|---|---|
| Frames | One atomic count. With the page's swap it takes 0.04 µs, once prefetched | Frames in each worker's hand. A sleeping worker would keep them from a reservation |
| Requests in flight | In the partition, entered from the log | In each worker. Any worker may take a reply, and one may retire |
| The gate | Held for the books only. One who is turned away runs the same code under the lock | Held across `UFFDIO_COPY`. Closing would then wait for a call that can block for 70 ms |
| The extent map | Publishes its best two copies | Closing the gate for each change, which would stop misses throughout a repair |
| Other faults, when the lock is taken | Left for the next worker | Waiting, which would strand the replies on that worker's socket |

## Who reads the log

At first each worker read it just after sending. Stamps showed 2.0-4.3 µs for that, for one miss. Now upkeep reads it, unless read-ahead may follow. Three alternating runs on an idle guest:

| Reader | 36 services: access p99, µs | Host daemon's cores | Thousand misses a second: 8 threads | 16 | 256 | 16, with 30% writes |
|---|--:|--:|--:|--:|--:|--:|
| The worker | 58-63 | 2.9-3.4 | 169-181 | 175-207 | 144-180 | 60-62 |
| **Upkeep** | 56-62 | **2.5-2.7** | 170-178 | 178-201 | 167-197 | 61-62 |

We had expected a shorter miss, and got none: those microseconds were hidden in the wait for the reply. It was kept for the half core.

## A lone miss, step by step

Median µs for 24 sleeping services on 20 cores of a shared guest, one run each. The probe is a bare sealed miss with pinned pollers, which evicts nothing.

| Step | Product | Probe |
|---|--:|--:|
| Until a poller sees the fault | 1.85 | 1.8 |
| Entering the process, and reading its nudge | 0.35 | |
| The partition, until the request is made | 0.9 | |
| Sending | 4.5 | 3.9 |
| The link, the donor and receiving | 14.1 | 12.7 |
| Opening the seal | 0.6 | 0.3 |
| The partition, before and after mapping | 0.08 | |
| `UFFDIO_COPY` | 2.8 | 2.2 |
| Until the access is over | 1.5 | 1.5 |
| **The whole miss: p50; p67** | **29.7; 33.5** | **23.8; 26.0** |

The partition's part is 1.0 µs. Of that, 0.36 passes in the prefetches, and we infer that most of the rest is cache misses too. The medians differ by 4.3 µs in all, and the rest of the gap is spread.

Rehearsing the mapping during the wait was tried in that same run, with the way chosen by the page's number. The commit "Try three ways to rehearse a mapping" has it.
A rehearsal on one of the program's own pages is unsafe, since it would map rubbish if that page had just left.

| Rehearsal | `UFFDIO_COPY`, µs | Miss p50 | The poller's time for it |
|---|--:|--:|--:|
| None | 2.76 | 29.7 | |
| A refused copy, in the daemon's own memory | 2.50 | 29.4 | 2.3 |
| That, and a refused `UFFDIO_CONTINUE` on the page | 2.36 | 29.1 | 3.2 |
| A copy to the page from a source whose end is unreadable | 2.19 | 29.4 | 4.7 |

None was kept.

## Mistakes

- The first version told the policy of first writes from inside the gate. The simulator passed. The soak crashed a daemon, and ThreadSanitizer reported races at once, so that is now a stage of the tests.
- Faults stayed under the lock after a shortage for as long as any thread had right of way. With 256 threads that was always, so in the table above none of their misses was plain. Counting showed it, where profiles had not.
- The model first missed a planted lost wake-up, because its eviction never rested and so woke the thread later.

A fault on a released page is believed only if its thread comes back after a waking. But any second report counted as that, also one that a worker had read before. The page was then poisoned, and raised `SIGBUS` once it was mapped again.
The simulator found it, in seed 486, and 0.6.1 has the same rule. The first cure asked that the report be read after the pass that woke the thread began. That still believed one which another worker read during the pass, before the waking.
No run showed it, but a unit test does. So the rule is now that the reading must have begun after the waking ended, by the clock. A waking takes every unread report of its page with it, so such a report is of a new fault.

## What is left

- **Crowds.** On 15 host cores a bare probe made 588 thousand misses a second with 256 threads, 220 with 16, and 127 with 16 that write 30%. In the same run the product made 219 with 256, and 42 with the writers. With 16 readers it made 182-187 just after.
  Its 256 threads often queued for frames, and pollers spent 30% of their time on the kernel's locks that are held to wake threads. The probe's CPUs took almost no interrupts.
  Those runs had 1 GiB, and so a slack of 512 frames. With the mistake above mended, 256 threads made 138-158 there on a busier machine, and 305 with 4 GiB and 2,048 frames. So we infer that eviction bounds a small quota.
- Hints use the same path, and were not tuned further. In one run each on a busy guest, access p99 was 37 µs with `farfence_fetch` and 32 with `farfence_read`. The probe's misses had a p67 of 21 and 18.
- A page that comes back from the outbox is still mapped under the lock. No plain fault waits for that.
- A policy queue now sheds 16 stale entries for each page that leaves it. Finding its oldest page can still pass a long run of them, after a large `munmap`.
- The model's search is whole for one surprise: 6.5 million states. With a discard and another surprise together it was stopped at 25 million, with no error.
