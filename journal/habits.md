# Allocators' habits in memory that fits

## The problem

[The baselines](baselines-0.6.1.md#habits) showed ordinary habits costing 5 to 1,100 times native with hardly a miss. Here a native first touch takes about 2.5 µs, and a trip to the daemon 12 to 25.
So twice native allows one trip for every five to ten pages.

## Figures

`farfence bench habits --duration 60ms --with glibc python`, three runs of each commit in turn on an idle 32-core virtual AMD EPYC, with a simulated link. They are times native, and the target is 2.
The other allocators, Java and Go were not timed again, nor were whole programs.

| Habit | Before | After | By |
|---|--:|--:|---|
| `unwritten` | 636, 551, 617 | 1.1, 1.3, 0.9 | Zeros |
| `seal` | 69, 90, 69 | 1.2, 1.4, 1.2 | Sealing |
| `lazy-free` | 15, 17, 21 | 0.1, 0.1, 0.1 | Lazy frees |
| `small-maps` | 9.7, 4.8, 5.0 | 1.5, 1.9, 1.5 | Brief mappings |
| `sparse` | 4.9, 6.4, 5.6 | **4.6, 5.9, 5.9** | Filling ahead. It now moves nothing, in place of 10 MiB a step |
| `discard` | 1.8, 2.1, 2.0 | **2.2, 2.0, 2.0** | |
| `large-maps` | 1.1, 1.2, 1.1 | 1.1, 1.1, 0.7 | |
| `buffers` | 1.1, 0.9, 0.9 | 0.9, 0.9, 0.9 | |
| `waves` | 0.5, 0.3, 0.3 | 1.3, 1.9, 1.6 | `malloc`'s settings |
| `grow` | 1.9, 1.2, 1.4 | 1.1, 1.1, 1.3 | |
| `outgrow`, which has no target | 5.9, 6.5, 6.2 | 8.2, 8.6, 9.8 | Probably `malloc`'s settings |
| Python: `unwritten` | 31, 18, 27 | 0.9, 0.7, 0.7 | Zeros |
| `recursion` | 4.5, 5.3, 4.4 | 1.8, 1.7, 1.6 | Brief mappings |
| `sparse` | 1.9, 1.9, 1.0 | **2.1, 2.0, 2.0** | Filling ahead |
| `grow` | 0.5, 0.5, 0.4 | 1.2, 1.4, 1.3 | `malloc`'s settings |
| `outgrow` | 8.8, 11, 11 | 8.8, 9.7, 8.5 | The same. It moves 165 MiB, in place of 285 |

## No allowance of the process's own

We set out to let a process hold frames, use them alone, and report afterwards. None of these ways was built:

| Way | Why not |
|---|---|
| The thread maps its own page | It has no userfaultfd, and a descriptor of the program's may be closed or replaced at any time |
| Leave a range unregistered, or give it the kernel's zeros unprotected | The kernel then gives out pages unseen. That is exact only if the whole range has frames, which a sparse table cannot have |
| Count the thread's page faults, and stop it after so many | One `read` into a large buffer passes any count |
| Zero unmapped pages, and use them again | A pipe or a device may still hold them ([spared-pages.md](spared-pages.md)) |

What was built keeps one rule instead: a page that can be written has its frame in the daemon's table first. So the quota, the cgroup's account, commitment and restart needed no second set of books.
The price is `sparse`, where each isolated page is still a trip. [A later entry](first-writes-without-a-trip.md) measures the bounds, and has figures for the other allocators.

## Zeros

A read is shown the kernel's page of zeros, for its whole page table, in a state that holds no frame. `UFFDIO_ZEROPAGE` cannot protect, so a write can slip in before `UFFDIO_WRITEPROTECT`.
We found no way to make the two one step: a moved zero page loses its protection, and a marker in an empty entry still faults as missing. So the page map is asked afterwards, and a page that is no longer zeros is dirty.

- A daemon may die between the two. The range is `guarded` meanwhile, which 0.6.1 also takes for dirty.
- A page that slips has no frame for a moment, as one that `mremap` moves in. That is at most 512 pages.
- It would have no room either under `--commit touch`, so extents without room still take a frame for each page that is read.
- The page may be protected for a moment, and a futex's word must not be. So whoever makes a page stay waits for that to end.
- After a fork a dirty page that still has the kernel's zeros looks shared for ever, which would have failed `mremap`. The examiner excuses it.

A nudge does not say whether a touch writes, and zeros are no use to a thread that writes next. So each instruction or sleeping thread is tried on one page of zeros, and is a writer if that is then written. At first that verdict was final.
On a loaded machine a reader that had spun in vain faulted twice, and thrashed from then on. A writer is now tried again at one page in 32.

Filling ahead at first lifted the protection of any zeros in its way. Such a page has a frame and no memory, so a reservation's resident size stayed short, and the cgroup's account took for filled what was not.
Now only a writer in order has pages lifted ahead: a quarter of what it has written, and 32 at most. That error remains for those pages until they are written. It once did for [zeros that `mremap` moves](bugs/moved-zeros-take-frames.md).

The simulator's processes have no page of zeros, so all this is tested on real ones only. Many tests made pressure by reading new memory. They now write zeros.

## Filling ahead

Resident pages were the evidence for filling more, and those included the filled ones. Now only touches count, and a block is filled once one page in sixteen has had one.
A table that is filled in random order looks just like a sparse one until then. So that now takes 8,196 faults for 131,072 pages, where a test allowed 2,048. That is about 1 µs for each page.

A touch in a range that was just discarded fills that range again. Alone, that took `small-maps` from 7 faults a step to 3, and from about 9 times native to 5.8.

## Brief mappings

Two ranges of free addresses, each of 2 MiB or 1/32 of the quota, are filled in turn. That took `small-maps` on to no faults.
Filling every small mapping would bloat a program with many sparse stacks. So a size qualifies only if its last mapping was a quarter used, and was unmapped before 64 others were made.

## Lazy frees

Passing `MADV_FREE` to the kernel would let it drop pages unseen. Discarding a kept page later is wrong too, even if it is unchanged, since the program may have written the same value.
So a kept page is data, and may be written back for nothing. Pages are kept only from their second such call, and only if the process has not paged for a second. That beats Linux, which clears dirty bits and flushes.

## Sealing

The evictor could already copy a read-only page out, at one test for holders for each run of pages. So runs of 32 pages or more now stay. Scattered ones are still written back, or a reservation could wait a millisecond for each.
Inaccessible pages stay too if the evictor can read them through `/proc`. A child of fork that cannot writes them back as it starts.

## `malloc`'s settings

Any `mallopt` of a threshold or the pad stops glibc from adapting, and a threshold of 32 MiB made `realloc` copy.

| Option | Verdict |
|---|---|
| A fixed low threshold | Every large buffer is mapped anew: [20 times native](resident-programs.md#fio-and-mmap-again) for blocks of 8 MiB |
| Lower it around large calls of `realloc` | Not built. It would undo the program's own `mallopt`, and free blocks of the heap are used first anyway |
| **No setting** | Kept. Appending 192 MiB to twelve columns fetches 65 MiB, in place of 2 GiB |

It has costs. `waves` was 0.4-0.5 times native only because the heap was never trimmed, and was then 1.5-2.3 on a loaded machine. The break now moves in steps of 128 KiB, and each is an errand for the evictor,
which may be in an order. SQLite with half its data cached waited 2.3 s of 16 in calls, probably for that. The thread could tell the kernel itself, but a filter that we have not seen might kill for `prctl`.

`outgrow` has not gained with glibc. After its first step glibc has raised its own threshold, and copies as it does natively. So do the other allocators and runtimes, and copying what does not fit must cross the network.
