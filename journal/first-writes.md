# First writes, and the lock's share of a write-back

**Problem.** With 30% writes a process missed at 0.3-0.6 of its rate with none, and the aim was 0.8. A first write takes a second fault, and a call that flushes every running thread's TLB.
Nothing that we tried made that cheaper. A write-back now holds the partition's lock for somewhat less time.

The link was **simulated**. *Twelve cores* were part of a very busy AMD guest. *The large guest* has 32 vCPUs, of which the hypervisor stole 0.2-5, so its first run is slow throughout.

## The roofline

The call that lifts protection took 24-48 µs on twelve cores, and 70-270 on the large guest, waking included. Four workers serve 346,000 misses a second at best, or 11.5 µs each.
Three lifts of 35 µs in ten misses make that 22, so 256 writers can reach about half of the readers' rate even if eviction is free.

The flush is needless, since the page only gains a right. But on x86, `pte_flags_need_flush` asks for one whenever the writable bit changes, and we found no way to have that bit left to a second fault.
Asynchronous protection needs no flush, but then a clean page could be pinned between the look and the drop.

## What was tried

`bench misses --size 512M --duration 1s --writes 0.3` on the large guest, in thousands of misses a second, three runs in turn. **The test for holders was switched off,** which is unsafe, to see these changes by themselves.

| Change | 256 threads | 16 threads |
|---|--:|--:|
| No writes | 96, 154, 239 | 85, 105, 146 |
| None | 47, 100, 77 | 50, 61, 78 |
| Lift 24 at a time, and wake no thread meanwhile | 48, 66, 63 | |
| The same with 64 | 52, 56, 104 | |
| Wake the writer before the call, so that its waking overlaps the flush | | 58, 66, 77 |
| Eight workers for faults | 66, 52, 78 | 49, 48, 82 |
| Map nearly every page writable | 61, 81, 95 | 64, 68, 77 |

- **Lifting together** still took 34-111 µs a page. We infer that the evictor and its assistants, which run in the same address space, kept the flushes slow.
- **Waking first** took one more core, and on twelve cores made 81 against 84. Both are in "Try lifting a crowd's protections together, and waking a writer before the flush", and its revert.
- **Mapping writable** looked best, since [an unchanged page is no longer sent](unchanged-pages.md): it wrote no more for each miss, on two fewer cores. With the test for holders back, it lost.
  256 writers made 76, 78 and 69 against 72, 132 and 114, because every frame then waits for that test. On twelve cores 64 writers made 59 and 51 against 63 and 62. Four spinning threads lost 6-21% even without the test.
  It is in "Map a crowd's pages writable if a quarter of them are written", and its revert. Try it again if the test becomes cheap for scattered pages.

## A rewriting scan

Each page goes out twice, so a link of 25 Gbit/s allows about 1.37 GiB/s. On the large guest the scan made 0.71-0.83 with no test for holders at all, as 0.6.1 does with one. So that test was not its bound there.

On twelve cores the partition's lock was held for 2.6 µs a page, which would be 90% of the time at the link's rate. Half of the work under it was the outbox's, mostly in cache misses, as each step runs on another worker.
So a slot now has one cache line for most steps instead of five, neighbouring pages share lines of its index, an extent's targets are looked up once for a run, and a reply's slots are fetched before the lock is taken.

| Twelve cores, three runs in turn | GiB/s |
|---|--:|
| 0.6.1 | 0.63, 0.67, 0.73 |
| Before these changes | 0.67, 0.66, 0.73 |
| **With them** | 0.80, 0.73, 0.77 |

They were timed only together. The lock is now held for about 2.2 µs a page, in a run at another time.

**The aim of 1.6 times 0.6.1 is missed.** The bound on twelve cores is now the outbox's 2,048 slots. On average about 1,000 were lent to orders and 700 held pages, so each page kept its slot for 8 ms.
A link of 100 Gbit/s (0.76), three times the window (0.79) and turns of 60 pages (0.90, 0.74) changed nothing beyond noise, against 0.84 and 0.81. Three workers in place of eight made 0.83 on 6.0 cores, against 0.71-0.78 on 7.4.
So try more slots, or quicker orders, first. The large guest was not traced.

## Why memcached loads slowly

These are its 16 workers' seconds asleep in each second of loading 256 MiB under 0.6.1's pager, on twelve cores, from `perf record` of faults and context switches. The locks are told by their addresses, so their names are inferred.

| Waiting for | Seconds |
|---|--:|
| Its one lock on slabs | 3.8-5.7 |
| Its lists' locks | 2-4 |
| Misses in hash chains | 1.5-5.1 |
| A core | 1.1-3.4 |

Those misses number about 190,000, of about 110 µs each. Even spread evenly over the workers they take 1.3 s, which is over four times a native load on a quiet machine. The locks are held through other misses, and by threads that lose their cores.
Write-backs are in none of these waits directly, so sending fewer did not shorten the load.
