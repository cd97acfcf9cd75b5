# An allocator's small discards are zeroed in place, and a thread's heap opens without the mutex

## The problem

[resident-programs.md](resident-programs.md) left three costs: a touch after a discard is a trip to the daemon, a thread's heap takes the
mutex for each page, and every memory call blocks signals. Figures are from eight CPUs of a busy machine, with the variants run in turn.

| Median (range) of five, ms | Native | Before | After |
|---|--:|--:|--:|
| stress-ng `malloc` | 429 (378-485) | 1,451 (1,363-1,627) | 261 (234-302) |
| Churn with glibc, and `malloc_trim` at every 100th step | 853 (802-1,066) | 1,772 (1,702-1,817) | 436 (418-500) |
| Churn with jemalloc and `dirty_decay_ms:0` | 1,847 (1,682-2,008) | 2,908 (2,679-3,256) | 2,149 (1,915-2,570) |
| One thread makes a million blocks of 240 bytes | 309 (252-364) | 435 (384-489) | 375 (342-379) |
| Four threads do | 654 (573-1,537) | 2,146 (1,265-3,316) | 1,289 (968-2,732) |

*Churn* replaces and fills one of 2,000 blocks of up to 128 KiB, 30,000 times. With their default settings jemalloc, mimalloc and tcmalloc
discard too seldom for any of this to matter: their churn was already faster than natively.

## Discards

| Option | Verdict |
|---|---|
| Drop the pages, and let the thread map new ones | Not built. Only the evictor has the userfaultfd, and a program's own descriptors may be closed at any time |
| Drop them, and ask the daemon to fill them again | Not built. A trim discards every free block each time, so each would be filled and dropped over and over |
| Zero any small discard in place | Wrong. After `vmsplice` or `MSG_ZEROCOPY` the kernel still reads the old page, and nothing tells us so |
| **Zero them in place if an allocator asks** | Kept. It may hand freed memory out again at any time, so nobody can rely on the old page |

The caller decides: libc, or a library named like jemalloc, mimalloc or tcmalloc. An allocator that is linked into the executable
gains nothing. The first version went by the return address alone, so a thread's start routine that ended in a jump to `madvise` passed for libc.
Now the instruction before that address must be a direct call of `madvise`, or of its stub.

Zeroing is a write by the program, so eviction, fork and restart need no new rule. What is new is that frames stay. They are bounded by an eighth of the
process's frames and 16 MiB. Nobody reports that a page is in use again, so the oldest are read when room is needed, and one that is no
longer zero stops counting. One that stays zero cannot be dropped, because it may have a new owner who is about to write. It waits for eviction, which sends nothing.

| Tried | Result |
|---|---|
| Reading up to four pages for each newcomer | 30% of the jemalloc churn's profile, and no gain there |
| Stopping at the second idle page | The glibc churn took 564-649 ms, in place of 352-425 |
| `MADV_POPULATE_READ` to learn whether a page can be read | 736 ms against 439. The regions and the marks now say it |
| Twice the allowance | The jemalloc churn took 0.74x of its native time, but only because its free blocks then fit |

That left the stressor at twice its native time, because each trim took the heap's pad of 1 MiB, and the daemon filled the next. glibc's own pad
of 128 KiB gave 1.2x, but cost every small heap 1-3 ms. So the preload's `malloc_trim` leaves the pad.

## Thread heaps

The pages ahead of a heap's end are now writable in the regions, and closed only in the kernel and the marks. Opening one is an `mprotect`
and an atomic operation. The first version cleared the mark first, so the search for idle pages could have read one that was still closed.

We had blamed our mutex for the four threads. Without it they queue for the kernel's lock on the address space instead, which is 47% of their
profile. Only fewer calls would help, and that means open pages beyond the heap's end, which was rejected before.

## Planted bugs

Each of these made a case in `tests/programs/behaviour` fail: zeroing nothing, only the first run, or all but the last page; sparing any
caller's pages, a callback's, or locked or unwritable ones; no allowance; never retiring a page; reading a closed page; leaving marks on either path;
taking an `mprotect` of closed pages for done; a trim that does nothing. jemalloc's case passed when nothing was zeroed, probably because
jemalloc tries the call on one page as it starts. The simulator has no allocator, and to the daemon these are ordinary writes.

## What was left, and why

- **stress-ng `mmap`**, 2.2-2.7x before and after. It changes each page's protection five times. Three quarters of its time is in the kernel, where all
  pieces of the arena share one `anon_vma` so that they can merge, which makes each split dearer. A fifth is in the library, with no peak.
- **A program's own discard or `munmap`, and then a touch**: 2-4x for one page, and 1.5-2x for 16 to 256. Those pages may have been lent to the kernel.
- **Redis**, 0.90-1.16x before and 0.95-1.02x after, which is noise: its own code makes the calls. Blocking signals is 8% of the saving child's profile.
