# Native looks

**Problem.** [Looks](look-ahead.md) halved a query's waits, but saved only 5-10% of its time, and nothing at full load. A prototype had made a gather over arrays 2.7 times as fast.

**Choice.** Looks run as native code, in several passes. The C++ graph service now answers 1.3-1.4 times as many queries on one connection, and 1.2 times on four. **No speed target was met.**

## Method

A scratch build switched variants every 25 ms within one process, stamped each step of a look, and printed the mean of all but the slowest 0.5% of queries. The commands were `bench service LANGUAGE --no-collections --hot-share 0.01 --size 48M --connections N`, and `bench store SERVER --mix --keys 20 --writes 0.05 --size 96M`.
A quarter was local, and every answer was checked. The link is **simulated**: 3 µs and 25 Gbit/s.
Most runs had ten cores of a machine at a load of 25 to 140, where differences of under 5% are noise. Those marked *quiet* had a guest of 32 cores to themselves. It lacked Java, Go and the stores.

## Where the gain was lost

| Suspect | Measurement | Verdict |
|---|---|---|
| Interpreting | 150 ns for each jump. A look got through one or two of a query's 16 neighbours before it gave up. Looking at every miss took a query from 468 to 626 µs, so most places were left alone | **Yes** |
| One pass | A pass cannot see what the pages that it finds lead to. Each further level cost a fault and a signal, which take 25-30 µs | **Yes** |
| Guesses in `malloc` | With a length unknown, passes stopped within microseconds of their first find. We infer that they strayed into the allocator's system calls | **Yes** |
| The kernel's copy of the stack | 6 µs alone, while the thread waits anyway. But it needs the address space's lock, which the evictor's test for holders takes. Quiet: 20 µs on four connections, and 250-400 on eight and sixteen | **Yes, under load** |
| Full load | With sixteen connections **no fault was nudged**, since so many threads do not spin while pages leave fast. So there was no look | **Yes** |
| The daemon's batches | With two or three pollers forced, a query's looks took 129 and 131 µs, against 118 | No |
| Dropped guesses | 1-3% of hints on one connection, and 9% in memcached | Hardly |
| Decoding | Under 2 µs a query once warm. In Java's first seconds it is 15-50 | Only then |

## Each change

Rows build on each other, and each is from a run of its own. Times are µs for a query of the C++ service, without looks → with them.

| Change | Result | Kept |
|---|---|---|
| Before | 468 → 521 | |
| Native code for the commonest operations, and a table of recent blocks for memory | 398 → 400 | Yes |
| The flags and their unknown bits lie in different words | A hot loop: 157 → 56. A load of one had waited for the store to the other, at every branch | Yes |
| Further passes, which wait for the last one's pages as they reach them | 399 → 374, and 381 with one pass. Quiet, on later code: 403 and 348, against 417 and 362 | Yes |
| `malloc` and `free` are imagined, and returns have a cache | 466 → 344. The hot loop: about 56 → 25. Looks a query: 1.7 → 1.15 | Yes |
| A guess goes a branch's rarer way as often as the program does | 282, against 281 for alternating and 262 for a mixture | Yes. All are within the noise |
| Huge pages for a look's memory | 1.42 times against 1.35, for 8 MiB a thread | No |
| Stop a pass at spots from which going on has not paid (af969151, removed by 84b6cb06) | 10-35% fewer jumps. Quiet: 403 and 348, against 400 and 344 without | No |
| Look without the stack while the lock is taken | It was taken for most looks on four connections. 769 → 780 | No |
| Read the page at the stack pointer directly, and keep old copies while the lock is taken | Four connections: 695 → 591, where waiting for the lock gave 769 → 770. Copies: 2 µs a query | Yes |
| Translate only from a fresh copy of the code | Over half of Java's passes had ended in a stub that saves all registers, as for a call that is not yet resolved. Then hardly any did | Yes |

A look's own page faults are nudges too. One made the handler wait 400-600 µs for an answer that never came, and a few mute the thread. So a look has the kernel fill its memory beforehand.

## The result

| Without → with, µs | Mean | p99 | Waits a query | Hit rate |
|---|---|---|---|--:|
| C++, quiet | 538 → 403, 468 → 348 | 1,874 → 1,151, 1,357 → 897 | 6.8 → 1.5, 6.9 → 1.3 | 90% |
| C++, four connections, quiet, still waiting for the lock | 575 → 500, 585 → 493 | 1,631 → 1,367, 1,675 → 1,369 | 5.8 → 1.9, 6.4 → 1.9 | 90% |
| C++, sixteen, quiet | 5,382 → 5,240, 3,521 → 3,448 | | None is nudged | 90% |
| Node, quiet | 364 → 359, 394 → 371 | 1,029 → 942, 1,094 → 1,068 | 3.1 → 1.5, 3.5 → 1.9 | 96% |
| Python, quiet | 916 → 925, 837 → 858 | 2,281 → 2,402, 2,161 → 2,191 | 8.6 → 8.3, 8.4 → 8.7 | 86% |
| Redis | 424 → 411, 429 → 393, 367 → 363 | 987 → 1,028, 944 → 925, 803 → 854 | 5.5 → 2.5-4.0 | |
| memcached | 635 → 592, 643 → 589 | 1,744 → 1,962, 1,550 → 1,557 | 5.5 → 1.8 | |
| Java | 243 → 261, 306 → 290 | 1,663 → 1,843, 2,410 → 2,126 | 3.0-3.4 → 2.8-3.1 | 93% |

Waits are nudged faults. The quiet runs, and those of Java and memcached, came before the last changes. Go's threads are nudged and look, but it was run only with looks forced everywhere: 297 → 311.
The variants shared a cache, so pages fetched in vain show only between runs. The C++ service read 7.4-7.9 pages a query in runs where most queries looked, and 7.7-8.0 where few did. Python read 12.7 in place of 11.4 when long looks were forced.
The access p99 was not measured, and a batch of hints is [as quick as before](hint-batches.md).

## What stands in the way

- **The floor is about 2, not 2.5.** Of the quiet 468 µs, about 140 are the service's own work, its sockets and its writes. The first miss cannot go, and takes 48. About two more levels follow it, at a round trip of 27 each. So looks that took no time would leave about 240. We have 348.
- **A pass costs about twice what the program's own run does,** and 10 to 15 times in a hot loop. Both are mostly cache misses after a wait. Of the looks' own time in a profile, 44% was the generated code, and a fifth the first load from each block.
  So even code with the program's registers in the processor's would gain little more. A pass of Redis or Python takes longer than the misses that a second one would save.
- **Python's allocator and frames are static data,** which a look reads from old copies. Its passes often end early, at a function that has never been called. Fresh copies would cost 5 µs a page.
- **Java is below 0.97 in its first seconds.** A look meets thousands of pieces of new code at 15-25 µs each, for each thread that looks at once. That is bounded by 40 ms, then by a hundredth of the misses' time and an eighth of the gains. Longer runs were not made.
- **At full load the pager is the limit, and not the wait.** Without looks, four connections make 6,800 queries a second, and sixteen make 2,900-4,500. With all sixteen forced to spin, looks gained nothing, but they then still waited for the lock. That is worth another try.

## Generating code

Xbyak keeps its labels in containers that allocate, which a signal's handler must not do. Zydis, which was there already, encodes an instruction in 200 ns. With the recent encodings kept, a piece takes 6-9 µs in a loop.
The generated code holds none of the program's instructions. It reaches memory only through the table of blocks, which the checked C++ fills, and calls the old functions for whatever is rare.
The test against the processor now runs that code, with the flags both needed and not.

The price is memory that is both writable and executable. A second mapping of a file would avoid that, but each child of `fork` would have to make its own, in a handler.
A program's filter may kill for such an `mmap`, so none is made once a filter looks at that call's arguments.

## The stack

Every way of having the kernel copy a page takes the address space's lock, or a descriptor that the program could close. The counter could sample the stack with each fault, but the daemon would have to pass it on, before it asks for the page.
So the page at the stack pointer is read directly. That is the one load whose safety rests on the program being right: it must not take that page from a running thread. The callers' page still comes from the kernel, and is old while the lock is taken.

## Containers

The library cannot read a filter that it has inherited. So the launcher tries the calls, as it does those of paging, and notes in a variable how many filters it has tried.
`farfence-runc` mounts the host's Zydis, which needs only glibc 2.14, beside the library. podman's own profile refuses `move_pages` by name, and an added rule does not outweigh that.

## Checks

Every behaviour case ran once with looks, and only the listed bugs failed. A JVM with two querying threads survived 101 runs of about 2 s, under three collectors, with some 700 looks in each and every answer checked.
Somebody else ran programs that keep data in the stack pointer, unmap coroutines' stacks, fork, and forbid executable memory beside looking threads. None was harmed. A signal was delayed by up to 7.8 ms, against 1.3 without looks, in one loaded run.
The fuzzer was not run on the native code, and looks were not tried in a full memory cgroup.

## A test that needed a quiet machine

The fault test of looks waited in vain at a load of 150, since an overloaded host polls for nobody. Its daemon is now shown an idle machine, as in the other tests of spinning.
