# A job's scan is tested by the block, and other dirty pages share their tests

## The problem

Every batch of dirty pages is [tested with `mbind`](held-pages.md). That costs 3.3 µs of processor for each page, and about a millisecond of sleep for each call.
In samples of a writer's evictor, 40% were in the call's RCU grace period, and hardly any in draining the cores' page lists. A rewriting scan made 2,700 calls a second, of 80 pages each.

We read `khugepaged.c` in Debian's 6.12 and 7.3. Of 6.18 we had only patches from its time, and guests. The link in all figures was **simulated**.

## The scan that a hole cuts short is unsound

`MADV_COLLAPSE` counts each page's references in order. It says `EAGAIN` at a held page, and `EBUSY` at the first hole, so `EBUSY` seemed to mean that none before the hole is held. That takes a tenth of `mbind`'s time.

But in both kernels the scan passes over an entry that is not present. A migration unmaps a held page, fails, and maps it again, and leaves no trace that the process can see. Counting faults afterwards, which serves for swap, shows nothing.
We left one page of 400 in a pipe, while another thread kept migrating the staging area, as `migratepages` or a change of a cpuset would once.

| Test, on Linux 7.3 | Times that it missed the holder |
|---|--:|
| The scan to a hole | **1 of 662** |
| `mbind` | 0 of 439 |
| A whole collapse | 0 of 572 |

| Repair | Why not |
|---|---|
| Prove the scan on held pages at attach | It would pass. The gap is a race |
| Scan twice, or compare the machine's count of failed migrations | It only makes the loss rarer. One migration can unmap a page twice before it is counted |
| Have the daemon read each page's dirty flag, which an unmapping sets | It rests on one more thing that no kernel promises, and costs a trip and a read for each page |
| End the scan at a protected page | That gives `EINVAL`, as do huge pages that are turned off, and a scan that meets a distant node |

A page that [returns during the test](wanted-pages.md) would also leave a hole, and so end the scan early.

## A whole collapse is proof

If the call succeeds, the kernel has copied all 512 pages to a huge one. It first checks each again under the write lock, and refuses any that is absent or held, since it would otherwise lose data itself.
So success needs no proof of ours and rests on no order, and every failure goes to `mbind`. The one false success is a block that is huge already. So no move is long enough to bring a huge page, and a block is tested only if each of its pages was counted in.

| µs of processor, four threads running, one run | 32 pages | 160 | 384 | 512 |
|---|--:|--:|--:|--:|
| `mbind` | 153 | 414 | 1,190 | 1,772 |
| A collapse, after filling the rest of the block | 1,393 | 1,038 | 927 | **635** |
| A collapse, with the filling kept from the last one | 338 | 414 | 669 | 598 |

It holds the address space's lock for reading while it waits for other cores, and for writing while it copies. That holds up the process's other faults. So only batch runs use it, for orders of just 512 pages, which the daemon gives to a scan with 1,024 spare frames.

`bench scan --rewrite --size 512M`, with switches in one build. Three runs in turn, on 32 vCPUs with Linux 6.18:

| Test | GiB/s | Evictors' cores |
|---|--:|--:|
| `mbind` | 0.62, 0.98, 0.92 | 1.74-1.87 |
| **By the block** | 0.78, 0.93, 1.01 | **0.63-0.71** |
| None; unsafe | 0.80, 1.04, 1.06 | 0.36-0.40 |

**So it saves a core, and gains no rate:** the test was not the scan's bound. Against 0.6.1, with the day's other changes, the scan made 0.73, 0.73 and 0.80 GiB/s against 0.90, 0.78 and 0.82, and its evictors took 0.65 cores against 2.1.
A block takes 2.5 ms to test there, of which 0.8 is processor time, and the outbox has room for only four. More slots [gained little](gathered-pages.md#what-failed). A full host's scans were not timed.

## Scattered pages share `mbind`

Services, scattered writers and programs that turn huge pages off, as Redis does, keep `mbind`. An evictor now takes all the waiting orders of dirty pages, up to 384 pages or a millisecond of moves, for one [pause](pauses.md) and one test.
A process that pauses keeps one assistant, which drops clean pages during the test.

`bench misses --size 1G --writes 0.3 --duration 1s`, in thousands a second. Three runs in turn on that guest, whose host took up to half a core.

| | 16 threads | 256 threads |
|---|--:|--:|
| 0.6.1 | 74, 78, 72 | 77, 85, 86 |
| **Shared tests** | 44, 78, 50 | 72, 132, 114 |
| And pauses begin at half the cost, and are never given up | 42, 80, 73 | 84, 83, 124 |
| And the evictor waits 150 µs for the threads to stop | 60, 70, 67 | 99, 114, 104 |
| Instead of that wait, every page is mapped writable | 69, 65, 81 | 76, 78, 69 |
| No writes, in one run | 125 | 199 |

An earlier session on such a guest had the returner alone. It is as noisy: its first two runs lost 0.4-0.6 cores to the host.

| | 16 threads | 256 threads |
|---|--:|--:|
| The returner alone | 60, 63, 88 | 92, 56, 114 |
| The returner drops the clean pages | 55, 78, 84 | 67, 109, 117 |
| No pauses | 37, 65, 73 | 38, 70, 73 |
| No test; unsafe | 51, 43, 97 | 155, 140, 174 |

So pauses still pay, and the gain from sharing tests is not clear of the noise. We took the low rates of 16 threads for pauses that were given up, since that build's orders were half as long. They are long again while frames are not short, which was not timed on that guest.
In one run memcached answered 62 thousand queries a second against 0.6.1's 55-59, and loaded in 3.4 s against 4.0-4.3.

**The aim, 0.8 of the readers' rate, is missed at about 0.6.** Sixteen writers are no quicker without any test. With 256, a run whose limit is its reservation has 529 spare frames, and each dirty one is away for 3-4 ms, of which the grace period is a third.

## Both stalls remain

Either call waits for every core's page list, under one lock for the whole machine. So [a real-time thread](bugs/real-time-thread-stalls-writers.md) and [a starved job](bugs/low-priority-job-stalls-a-reserved-service.md) still hold up write-back.
In one run each, the first one's test failed as before. The second's passed, as it often did, since only 3 rounds of 80 showed that stall. Both did the same after [gathering](gathered-pages.md), which makes tests rarer and no shorter.
We looked again at each place where 7.3's memory code reads a count of references, and found no test beyond [those that we had tried](lent-priority.md#tests-that-need-no-such-lock).

## What checks it

`block_tests_test.cpp` holds a page of a block beside migration, reclaim, a child, a page of zeros and a huge source, and with huge pages off. `test_held_blocks.py` repeats that on 6.12 and 6.18 with swap and each setting of huge pages, and scans over direct reads from NFS.
FUSE was not tried with blocks. Debian 13's 6.12 never ends a move of a huge page that is held, with or without blocks. Far memory has no huge pages.
We planted bugs in the test by the block, on Linux 7.3:

| Bug | Cases that failed, of eight |
|---|---|
| Any answer counts as proof | Six: all that hold a small page |
| `EAGAIN` does | Five of those |
| `EINVAL` does | The one with huge pages off |
| Blocks are never tried | The one that forbids `mbind` |
| One move may take a whole block | The one with a huge source |
| A block is tested though a page was not counted in | **None.** A collapse refuses a hole by itself, so we know of no case that needs this guard |

The soak's recorders now leave pages in pipes, and write by reads that have long pinned their buffers.
