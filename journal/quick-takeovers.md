# Where a takeover's stall went

**Problem.** With [a successor](successor.md), the longest access under 48 services of 100 GiB was still 239-377 ms after a kill, and 262-503 in order. Copies counted as checked after 4.5 to 6 s.
The targets were 100 ms, 20 ms and 5 s.

## What we found

We put time stamps in the successor, and had each long access record how long its thread had waited for a core.

**The dead daemon's counters kept nudging.** A daemon's `perf_event_open` counters last until its exit has ended, which took 0.4 s or more. A thread that is nudged at every fault never sleeps in it, so the successor seldom saw that fault.
The threads spun for 150 µs at a time meanwhile, and had 53% of all samples. On 32 cores the longest accesses ended with that exit, at 457 ms beside 462 and 389 beside 391, though every process was served by 154 and 77.

| Option | Outcome |
|---|---|
| The old daemon disables them | Not possible after a kill |
| The successor takes their descriptors | The kernel gives none of a task that is exiting |
| The thread blocks the signal, and touches the page | It does not know the address. Libraries of 0.6.1 would not do it either |
| Each counter has a limit of 12 faults, which its reader raises at every sixth | Kept. One that nobody reads disables itself after 3 ms. It costs one `ioctl` for six misses, which was not timed |

**Every written copy was audited.** The record's hash showed that no donor had restarted, but not that no copy had missed a write.
It is now cleared before that can happen, so a match needs no audit. A daemon voids all hashes if the state has been moved, or used by an earlier release.

**Page faults and `/proc`.** A process's outbox took 110 faults to clear, and each of its 31 further stripes a `readlink`. Each was about a quarter of its 1.7 ms.
The replacement queue read its table before it wrote it, and the interrupts for that were a tenth of a rebuild.

## Figures

These are from ten cores of a guest whose other cores were busy, with simulated links. The host's side has eight of them. Each figure is one takeover after a kill.

| 48 services of 1 GiB, with 90% of a graph of 16 MiB local | Longest access, ms |
|---|--:|
| Before, under `perf` | 208, 161, 159, 182, 182 |
| With the limit on counters, the lazy outbox and no `readlink` | 59, 51, 71, 69, 72 |

| The same, the builds alternating three times | Kill, ms | In order, ms |
|---|--:|--:|
| Before | 214, 77, 98 | 116, 224, 134 |
| After | 53, 64, 59 | 46, 82, 74 |

| 24 such services | Longest access, ms |
|---|--:|
| With a cold heap | 39, 34, 36, 24, 31, 33 |
| With 3 MiB of heap, and the program's code, touched beforehand | 26, 28, 27, 24, 25, 24 |

The time stamps gave the heap 1.6 ms of that, and the code next to nothing, so only the heap stayed.

| Case | Kill, ms | In order, ms | Copies checked, s |
|---|--:|--:|--:|
| 48 of 100 GiB, a word in every 256 MiB | 70, 55, 62 | | Under 1 |
| The same, in every 64 MiB | **277**, 70, 61 | **403, 231** | 1.1-1.9 |
| 16 with a full cache of 15.2 GiB | 29 | **32** | 0.4 |

The machine had no room for a cache of 64 GiB.

## What is left

- **20 ms.** The successor needs 8 to 20 ms before the first process, for its locks, keys, fleet and threads. 48 processes take 12 more to make and 5 to start, and their first faults about 20 to enter their extents.
  It would have to hold the processes' descriptors and tables beforehand.
- **The first takeover after the set-up.** In the run that we traced, the takeover itself cost under 60 ms, and the stalls of 150 to 230 ms began a second later. Those faults waited for frames, and later takeovers had none.
  Our guess is that the new queues make the 77,000 scattered dirty pages leave together, while the rebuild has half the cores.
- **A rebuild** takes 0.7 to 1.2 s at 4.7 TiB. New processes, children of `fork` and status wait for it.

## The longest access with no takeover

That had been 109-132 ms, against 17 and 106 before the successor. We could not find a difference between the builds.

| 16 services of 1 GiB on eight cores, three alternations | Longest access in 2 s, ms |
|---|--:|
| 0.6.1 | 4.6, 4.6, 7.5 |
| With the successor | 3.5, 3.7, 5.6 |
| With this work | 2.5, 5.1, 4.7 |

The whole benchmark on 32 cores gave 192 to 296 ms. Those threads had hardly waited in the guest's run queues, and the machine under it reported that the guest's cores had waited 260 to 430 s in runs of 65 s.
So that row depends on the machine's other tenants. We did not show that it did on the earlier day.
