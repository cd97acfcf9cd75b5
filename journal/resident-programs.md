# Heaps open ahead, resident pages move, and brief protections strand a few

## The problem

With everything resident, SQLite and igraph were 5-7% slower than natively, and stress-ng's `mremap` 1.5 and `mmap` 15 times.
Wall times on the shared machine were useless, so causes were found from counts of context switches and from profiles.

| Job | Before | After, on a quiet machine | Change |
|---|--:|--:|---|
| SQLite | 1.07x | 0.83-0.99x | Heaps open ahead |
| stress-ng `mremap` | 1.51x | 0.99-1.02x | Resident pages move, and untouched ones are skipped |
| stress-ng `mmap` | 15.6x | 2.5-3.1x | Brief protections |
| stress-ng `malloc` | 4.2x | 3.8-4.0x | Discarding empty pages takes no lock |
| Redis | 1.08x | 1.01-1.16x | 4,096 slots for drops in place of 256: no gain shown |

The "before" column is from another machine, and the daemon changed in between too, so small differences mean nothing.

## Heaps

We had thought first touches cheap, since filling ahead matches Linux's own faults. It matched them because the program *waited*: the
daemon fills only writable pages, the heap grew by 1 MiB, and SQLite slept 4,000 times, 0.8-1.0 s of 6. Opening the heap ahead cut that to 1,200 sleeps.

A larger fixed `M_TOP_PAD` would commit it in every small process, and `mallopt` cannot be called from inside `malloc`'s `brk`. So the
library maps beyond the break. The first version took a quarter of the heap's *size*, and stress-ng's `malloc`, which trims constantly,
then spent its time freeing pages that had just been filled. It now takes a quarter of the growth since the break last fell.

Open pages beyond a heap's end let an overrun pass unnoticed, where Linux raises `SIGSEGV`. They are now filled but inaccessible. The kernel will not move
such pages, so they are marked as blank and the evictor drops them. Guard regions were no use: a guard takes the place of the page, so nothing can be filled.

| A million blocks of 240 bytes for each thread, ms, four runs | Main heap | One thread | Four threads |
|---|--:|--:|--:|
| Native | 156-164 | 228-247 | 297-523 |
| Open ahead | 49-59 | 107-119 | 285-343 |
| Filled but closed | 74-92 | 285-358 | 1,634-1,772 |
| **The same, and spinning 30 µs for the mutex** | 70-92 | 295-326 | 909-1,043 |

A thread's heap now needs a real `mprotect` for each page. SQLite took 0.90-1.01x before and 0.93-1.13x after, on a busy machine. Filling nothing ahead would be simpler, but cost a thread
2,232 ms when it was last measured ([interposition.md](interposition.md)).

## `mremap`

No renumbering was needed. The process moves the pages with `UFFDIO_MOVE`, lists the source as dropped, and tells the daemon that the
target is dirty. A restart in between is harmless, since the page map is the truth. The daemon may have met a target page already, and
even evicted it as zeros, so for any page whose `used` bit is set it first offers zeros, which makes sure that something is mapped.

## `mprotect`

| Option | Verdict |
|---|---|
| Evict a dirty read-only page by copying it | Not built. A copy cannot see a pin that was taken earlier |
| Let any few pages stay | Not built. Permanent guard pages would use up the allowance |
| **Let eight small ranges stay, and only if the last protection was undone** | Kept. A program that protects pages for good strands nothing |

Two versions gained little. One asked whether the last range was writable *now*, but the stressor has unmapped it by then. The other freed a
slot when the channel's bits said clean, and those lag until the daemon's next turn.

## What was left, and why

- **A touch after a discard** is a trip to the daemon: about 21,000 in the `malloc` stressor, most of its extra second.
- **Redis's saving child** takes 0.2-0.35 s longer. Blocking signals around each of its 65,000 discards is about a third of the extra time in
  its profile. A handler that ran during the process's turn could wait for the daemon, which waits for that turn, so the blocking stays.
- **fio.** Its slow runs have 10,000-22,000 context switches in place of 2,000. A thread that overtook the filling lanes faulted on every page, so
  such a fault now fills 16. Sixteen threads that each touch 16 MiB on eight CPUs took 76-786 ms before and take 107-205 (20 runs each; 33-54 natively).
  fio went from 1.08-1.61x to 1.05-1.19x in five runs each. The best runs got slower, probably because the lock was held for the filling, which [births.md](births.md) ended.
- **`fork`** is a hundred small system calls in the daemon, two threads and two sockets among them. None stands out.
- **`farfence run`** starts in 10 ms. We blamed IPSec_MB, but it is 0.6 ms: about 6 ms are spread over 33 shared libraries. `run` shares
  its parser and settings with the daemons, so shedding them means a second executable or a plug-in. We left that, for a cost paid once a run.
- **Huge pages** were not tried. Evicting part of one frees no frame until the kernel splits it, and one pin holds all of it.
- **The JVM at 25%** once measured 47x, against 32x earlier. That was noise. With a limit of 125 MiB, in turn on eight CPUs of a shared machine, the
  earlier code (3ec3aa4) took 17.7-23.5 s and the later 17.7-20.5 s, four runs each. Eight runs of the whole row gave 31-39x.

## fio and `mmap` again

Figures are from eight CPUs of a busy machine, with the variants run in turn. Three runs of `slowdown.py` gave 1.06-1.12x for fio, 2.3-2.4x for `mmap`
and 2.0-2.1x for `fork`, whose cost is in [births.md](births.md).

**fio** no longer loses its time in first touches, as we still believed, but in its exit: 39-55 ms against 4-7. Natively each thread unmaps its buffer of 16 MiB
while the others wait for I/O. The preload raises glibc's mmap threshold, so the buffers stay, and one thread frees them all at the end. Natively with the same
thresholds the exit takes 30-41 ms. Starting `farfence run` adds 6.

| Median (range) of 9 or 11, ms | Native | **Threshold of 32 MiB** | No `mallopt` at all | Threshold of 4 MiB |
|---|--:|--:|--:|--:|
| fio | 771 (731-834) | 825 (762-854) | 776 (730-847) | 780 (709-812) |
| Python writes and parses 12 MB of JSON, eight times | 357 (344-394) | 300 (285-312) | 360 (337-405) | 360 (330-410) |
| Python makes and drops 400 blocks of 8 MiB | 55 (53-66) | 54 (50-66) | 57 (55-61) | 1,191 (1,142-1,321) |

Without `mallopt` fio is within 1%, but the JSON takes a fifth longer, and the measurements in [spared-pages.md](spared-pages.md) assume the pad. The threshold stays:
it costs fio once, at its end. The two other variants only change `tune_malloc`, and were not committed.

**`mmap`** makes 650,000 calls. Natively a page's `mprotect` in a mapping with 1,000 holes takes 2.8-3.0 µs, wherever the process came from.

| The same in far memory, median of nine | µs |
|---|--:|
| In the run's first process | 4.6 |
| Two forks down, like the stressor | 5.3 |
| With no second search for a region (ff39002) | 4.3 and 4.9 |
| Blocking and unblocking signals, timed alone | 0.35 |

The dependence on forks is probably the arena's `anon_vma`: it is older than any mapping in it, so each split of a mapping is entered in a tree for each ancestor.
A new `anon_vma` for a child's new mappings would keep them from merging with their neighbours, and was not tried. The regions' change took 1%, 3% and 7% off the stressor
in three comparisons.
