# A process discards resident pages by itself

## The problem

With everything resident, Redis ran 2.6 times slower than natively and stress-ng's `malloc` 20 times. Redis's saving child
calls `MADV_DONTNEED` once for each key, and the `malloc` stressor repeats it on ranges that are empty already. Each call went
from the caller to the evictor, the daemon, the evictor, the daemon and back.

## Options

| Option | Verdict |
|---|---|
| Overwrite a resident page with zeros, and tell nobody | Not built: it is wrong. A pipe (`vmsplice`) or a device may still hold the page, and would see the zeros. It also frees nothing, and makes a child of fork copy the very page that it is giving up. `DontNeedLeavesAPipeItsSplicedPage` guards against it |
| Make the call, but do not wait for the answer | Not built. The daemon may finish and fill the page again before the process's own `madvise` lands |
| Unmap and list, with no turn-taking | Not built. The evictor's `MADV_POPULATE_WRITE` on a page dropped under its order would wait for itself, and an old fault report would poison a dropped page |
| **Unmap and list, taking turns with the daemon; skip pages whose `used` bit is clear** | Kept. Whenever a condition fails, the old call is made, which is always right |

What the design rests on:

- A page stops counting as mapped only in the daemon's turn. So in the process's turn a `resident` bit cannot go stale, and
  nothing can be installed over the page until the daemon has read the list.
- `used` is set *before* a page is installed. The zero-fill path installs first and enters the page in its table afterwards,
  so a bit that merely followed the table would let a quick thread write, discard, and keep its data.
- A child of fork gets its `used` bits from the versions and pages that it inherits. Calls are taken only after the list is
  read, so the snapshot has no dropped page.
- To a new daemon, a dropped page looks absent with its old version. So it serves no fault before its first turn.

The simulator's process does not drop pages by itself. This protocol is tested on real processes only: the `Madvise` cases, the
model test, and `test_discarded_pages_stay_empty_through_restarts_of_the_host_daemon`.

## Fork

Half of the daemon's time in a loop of small forks went to one loop, which read the record of every extent up to the highest
ever used. Mappings start at the top of the arena, so each child allocated and freed about 3 MiB of tmpfs. It now visits open
extents only.

## Figures

All on a shared 32-vCPU machine at a load average of 55 to 115, under `nice -n -15` or lower. Real programs at twice their quick
size with no limit; seconds as median (range) of three, and the ratio to native runs made in turn:

| Job | Before | After |
|---|--:|--:|
| redis | 2.64 (2.54-2.78), 2.9x | 0.85 (0.85-0.95), 1.1x |
| stress-ng-malloc | 3.22 (2.84-3.61), 25x | 0.69 (0.68-0.70), 5.2x |
| stress-ng-mmap | 4.58 (4.27-4.66), 13x | 4.26 (4.07-4.91), 12x |
| stress-ng-mremap | 0.47 (0.46-0.59), 2.3x | 0.49 (0.47-0.49), 2.4x |

Single calls from a throwaway loop, in µs; the range of the medians of two to four runs (native: one):

| Call | Native | Before | After |
|---|--:|--:|--:|
| `MADV_DONTNEED` of a dirty page | 2.1 | 42-52 | 3.6-4.7 |
| The same page again | 0.7 | 19-22 | 0.8-0.9 |
| Map, fill and unmap 128 KiB | 90 | 560-740 | 290-560 |
| `mprotect` of a dirty page to read-only | 2.9 | 99-136 | 48-160 |
| First touch of 64 MiB | 35,000 | 28,000-38,000 | 24,000-40,000 |
| `mremap` that moves 32 MiB | 190 | 26,000 | 27,000-36,000 |
| Small `fork`, with the whole cluster on one CPU | 66 | 6,000-6,500 | 2,000-2,200 |
| Small `fork`, unpinned | 60 | 7,500-9,800 | 7,700-11,600 |

## What did not help, and what bounded the rest

[resident-programs.md](resident-programs.md) takes up `mprotect`, `mremap` and first touches again.

- **`mprotect`.** Skipping the flush when no page can be dirty did nothing for stress-ng's `mmap`, whose pages are dirty. The
  kernel moves only writable pages, so they must leave before they lose write access. Letting a few stay would make them
  unevictable, which `Mprotect.AlternatePagesDiffer` rightly forbids. The cure is a second way to evict a dirty page, by
  protecting and copying it, and that would end the rule on which restart relies: protection is never put back.
- **`fork`** is no faster on a crowded machine. It starts four threads, and in a trace the child's evictor alone waited 3 to 7 ms
  for its first turn on a CPU. An idle machine was not measured. Keeping threads ready would save three of the four.
- **First touch** in order was thought to be a large cost, and is not: filling ahead already matches Linux's own small-page
  faults. Scattered touches after a discard each cost a trip to the daemon, which is probably most of what is left of `malloc`.
- **`mremap`** costs a first touch and a copy for each page. Moving resident pages instead would need a call that renumbers them
  in the daemon's table and survives a restart halfway.

## A late report of a write

A whole run of the tests, on a loaded machine, left one page of a read-only block resident for good. The report of a write
can be served after its thread has been woken some other way and has gone on to `mprotect`, and the page then comes back dirty
in a mapping that it cannot leave. Such a report now only wakes the thread, and is served if it comes again. In the same change,
a page's `unprotected` bit is set before its `resident` bit. With 24 copies of the case at once, 92 of 400 runs failed before and
none after. We did not try the two changes apart.
