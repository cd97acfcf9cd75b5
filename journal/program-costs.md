# What real programs pay

These are the runs behind [programs.md](../docs/programs.md#slowdown). The first table and the costs of calls were measured on release 0.2.0, and the three
runs with everything resident on 0.3.0. They have not been repeated on 0.4.0, which changed the host's threads and how a thread waits.
Four jobs were run once more on 0.6.0, for the manual's table. All were worse than here, and the cause is not known.

| Program | Memory | Native | 100% | 50% | 25% | Misses at 25% | 25%, donor killed |
|---|--:|--:|--:|--:|--:|--:|--:|
| igraph | 3,632 MiB | 26.7 s | 0.92x | 1.4x | 2.5x | 475,794 | 2.6x |
| redis | 594 MiB | 1.7 s | 0.99x | 3.5x | 5.4x | 171,704 | 5.5x |
| numpy | 3,125 MiB | 8.3 s | 0.80x | 1.2x | 1.3x | 17,733 | 1.4x |
| jvm | 531 MiB | 0.6 s | 0.88x | 17.3x | 27.2x | 344,027 | 30.0x |
| sort | 532 MiB | 0.9 s | 0.89x | 13.1x | 21.3x | 569,190 | 20.5x |
| sqlite | 1,092 MiB | 7.9 s | 0.78x | 1.2x | 2.2x | 97,473 | 2.2x |
| fio | 326 MiB | 0.9 s | 1.07x | 2.2x | 4.1x | 27,424 | 4.3x |
| stress-ng-vm | 514 MiB | 1.4 s | 0.96x | 2.6x | 3.2x | 6,056 | 3.7x |
| stress-ng-mmap | 65 MiB | 1.2 s | 2.19x | 4.0x | 3.8x | 3,261 | 3.9x |
| stress-ng-mremap | 273 MiB | 0.8 s | 1.11x | 1.9x | 2.5x | 968 | 2.5x |
| stress-ng-malloc | 132 MiB | 0.4 s | 0.64x | 3.7x | 6.9x | 15,276 | 8.7x |
| stress-ng-fork | 258 MiB | 0.7 s | 1.99x | 3.5x | 3.5x | 4,480 | 3.7x |

The table is one run of `tests/programs/real/slowdown.py --parallel 3` on a 32-core virtual AMD EPYC. Ratios below 1 come from first touches, which
the daemon fills ahead on other cores. The ranges below are of three runs with `--resident-only --parallel 2` on a second such machine, where most jobs did worse.

| Goal: under 5% at 100% | Three runs | Why |
|---|---|---|
| Met | JVM 0.88-0.94x, sort 0.88-0.94x, `vm` 0.94-0.98x, `malloc` 0.71-0.76x | |
| Missed in one run | igraph 0.93-1.11x, Redis 0.97-1.07x, SQLite 0.98-1.14x | Their medians meet it. Their native times alone vary by 13-23% |
| Missed in two | numpy 1.04-1.08x | Natively it has huge pages |
| Missed in two | fio 1.04-1.13x | Its buffers are freed at its exit, by one thread, since glibc's mmap threshold is raised |
| Missed | `mremap` 1.15-1.31x | Each move is made by the evictor thread, which also changes the pages' protection |
| Missed | `mmap` 2.6-2.9x, `fork` 2.2-2.5x | They do little but the calls in the table below |

Each cell is wall time over the native run's, with the same output. *Memory* is the most that the job's processes held together
with no limit, which is the 100% run; the others get `--limit` of a half and a quarter of it. Each run has a new cluster of one
host and four donors, with 3 µs and 25 Gbit/s injected. Jobs under ten seconds repeat the native and 100%
runs in turn, and give medians. In the last column, the fullest donor is killed after a quarter of the misses. Name jobs to run
only those; `--resident-only` stops after the 100% column.

| Job | Work |
|---|---|
| igraph | Builds a graph of 2 GiB, then PageRank and breadth-first search. All but one edge in 10,000 join nearby vertices; a graph without locality would miss far more |
| redis | 4 KB values, skewed updates during `BGSAVE`, and two digests of every key. The dump is loaded natively and compared |
| numpy | Row sorts in forked workers, then sums and a product, over a matrix of 1 GiB |
| jvm | G1 with a heap of 512 MiB, half of it live, replaced at random |
| sort | 512 MiB of random 4 KB lines, in one buffer |
| sqlite | Inserts, indexes, updates, deletes and queries 1 KiB rows in memory |
| fio | 16 threads of direct, asynchronous, verified I/O |
| stress-ng | Each stressor with `--verify`. `fork` runs beside `vm`, having too little memory to page alone |

A program pays even with everything resident if it makes many small memory calls:

| Call | Cost |
|---|---|
| `MADV_DONTNEED` or `munmap` of pages that are empty, or resident in runs of up to 1 MiB | About that of Linux. The next touch is a fault that the daemon serves, unless an allocator made the call |
| The same for other pages, or during an eviction | Waits for the daemon |
| `mprotect` that takes writing from dirty pages | Evicts them, unless the program has been giving it back promptly |
| Growth of a thread's heap in glibc | One `mprotect` for each page, one thread at a time. Threads that do nothing but allocate take 1.2x as long as natively if alone, and 2x if four |
| `fork` | Waits for the donors' clones and the child's partition: milliseconds |
| Starting a program | About 2 ms more. A script that starts 240 small ones takes 3.7-3.8x as long |
| Exit or `exec` of a process that has paged, where io_uring is off or there is another seccomp filter | About 75 ms more |
| `mremap` that moves | Moves resident pages, and fetches and copies the others. A process that has made an io_uring ring or pinned memory writes them all back first |

| `farfence bench speed --only start calls` | Small | Native | 1 GiB | Native |
|---|--:|--:|--:|--:|
| `farfence run true`, reserving nothing or 1 GiB | 12-14 ms | 0.9-1.0 ms | 13 ms | |
| `malloc` | 75-116 µs | 5-6 µs | 2.5-3.7 ms | 8-11 µs |
| `mmap` | 4-7 µs | 2 µs | 1.0-1.2 ms | 3 µs |
| `fork`, with the memory filled | 2.4-2.8 ms | 0.2-0.3 ms | 16-23 ms | 28-43 ms |
| The child's exit | 0.5-0.7 ms | 0.2 ms | 5-7 ms | 32-46 ms |

Ranges are of three runs on the second machine. Small is 1 MiB. Most of the 1 GiB is evicted in the far run, which is why it forks and exits sooner. Far memory has no huge pages.
