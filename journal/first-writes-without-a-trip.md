# New memory without a trip: what can be the kernel's work, and what cannot

## The problem

[After the habits were mended](habits.md), each isolated first touch was still a trip to the daemon, and whole programs had not been timed. The aim was one design in which a process uses frames by itself,
while the quota, the cgroup's account, commitment and a restart stay exact.

All figures are from a virtual AMD EPYC with Linux 7.3 and a simulated link. Unless they say otherwise, they were taken on ten cores of their own while the rest of the machine was busy.

## The bounds

A throw-away program touched 2,000 scattered pages of 256 MiB, with no daemon. These are µs for each touch, over three runs:

| Who gives the page | Preparing | The touch | Unmapping | Times native |
|---|--:|--:|--:|--:|
| Linux | | 2.2-2.9 | 0.7-0.8 | 1 |
| Linux, in a range that is unregistered for the while | 0 | 2.3-2.5 | 0.6-0.9 | 1.0 |
| Linux, by copying its page of zeros, which was mapped everywhere unprotected | 4.2-4.3 | 2.5-2.7 | 1.6-1.9 | 2.7 |
| The thread, in a handler of userfaultfd's own `SIGBUS` | | 6.9-7.4 | 0.8-1.0 | 2.5 |
| The thread, in the handler of a nudge | | 24-25 | 1.4-1.5 | 8 |

A nudge needs an interrupt, which is slow here. So a thread that served itself would be no quicker than the daemon, whose trip takes 22-26 µs. `SIGBUS` is quicker, but fails every system call that touches a new page.

## Why isolated touches remain trips

Any page of a sparse table may be written next. So either each touch traps, which takes at least 2.5 times native, or the whole table can be written unseen, and must have frames.
The benchmark's table has 256 MiB and its run about 50. No design that keeps the quota exact reaches twice native there. None of these was built:

| Way | Why not |
|---|---|
| Lend frames for the whole table from the run's headroom, and count afterwards | The run could pass its limit by the table's size before anybody looked |
| The same, but leave one page in sixteen as a trap, at random | That bounds the excess only by chance. It needs the page of zeros, and so takes over 2.7 times native |
| Unregister a range for which the run does have frames | It is as quick as Linux. But a daemon of the last release, which may take over at any moment, would evict from it, and the program would then read zeros. The process could guard against that, with a recall before every order, call and fork |

The last would help only a table that is sparse and smaller than its run's free frames. We looked for that in real programs, and did not find it.

## Where programs that fit lost their time

Each ran with 128 MiB of data and no limit. These are the seconds that the daemon counted:

| Program | Native | First touches | First writes | Calls |
|---|--:|--:|--:|--:|
| igraph | 1.6 | 0.01 | 0 | 0.07 |
| Redis | 1.3 | 0.01 | 0 | 0.04 |
| numpy, with forked workers | 1.1 | 0.01 | **0.65** | 0.06 |
| JVM | 0.3 | 0.01 | 0 | 0.03 |
| SQLite | 1.6 | 0.01 | 0 | **0.25** |

We had put numpy's 1.7 times down to huge pages. It was its workers' writes to inherited pages, each of which was a trip.

## A child's copies

Here the whole range does have frames. So once a child has frames for all that it holds, a write lifts the protection of 128 pages, and the kernel copies them unseen. That is the rule which a parent had already.

| A child writes 128 MiB, ms | Native | Ahead of writes in order | **By the block** |
|---|--:|--:|--:|
| Upwards | 144 | 281-283 | 229-250 |
| Downwards | 134-150 | 1,150-3,396 | 255-310 |
| At random | 138-154 | 1,017-2,273 | 197-262 |
| Every other page | 63-70 | 567-1,809 | 130-179 |
| numpy's faults, which were 32,000-33,000 | | 4,800-5,600 | 2,800-3,100 |
| numpy, times native, which was 1.64-1.80 | | 0.94-1.34 | 1.01-1.13 |

The ranges of the first four rows are one job and one service. "Lift protection ahead of a child that rewrites its inheritance in order" is the rule that lost.

- **The cgroup's account** counts a child's copies by its faults. Unseen ones take memory while it still keeps room for them, which is safe but wasteful. So pages are lifted only while the cgroup has that much to spare.
- **A fork by such a child** would leave lifted pages that nobody pays for: they are shared with its parent, so they cannot be examined, and would give up their frames and stay. So they are first protected again, if they are still shared.
- A new daemon does not know which pages were lifted. If the child forks after a restart, those that it has not written stay beside the cache for as long as its parent maps them. No data is at risk.
  That is a step back: in one trial 1,512 of 1,536 pages stayed, where 61 did before. A new daemon could count every unprotected page of a child that has never forked as lifted, but that was not built.
- The first 512 copies are still trips, since a child gets its frames only then, or after 100 ms.

## Reads under `--commit touch`

A write can slip in while zeros are being shown, so the extent must have room meanwhile. An extent in which a second page is read now borrows room, is shown zeros throughout, and gives the room back.
No read waits for that. If there is no room, reads take frames as before. A process borrows at most 16 MiB at a time, and a daemon that dies meanwhile leaves that much committed.

We weighed letting a page that has slipped in be dirty without room. Every daemon takes such a page for clean at a restart, so it would be lost.

## Calls

| Change | Before | After | Verdict |
|---|--:|--:|---|
| A caller spins for the evictor or the daemon, without a system call: the median `sbrk` of 132 KiB, µs | 107-110 | 57-61 | Kept. Natively it takes 2 |
| The same when the calls follow each other | 64-72 | 16 | |
| A discard of over 64 separate runs goes to the daemon | 7-9 ms for 2,000 | Not timed alone. An unmapping of those, which goes that way, takes 4.4-5.0 | Kept |
| Up to 128 pages of zeros are lifted ahead of a writer, in place of 32: stress-ng `vm`'s faults | 1,100-1,400 | 360-400 | Kept |
| A touch after a discard brings 16 pages at once: `discard`, times native, four runs | 1.84-1.98 | 1.84-2.13 | Dropped. It saved one fault in three, and no time |

The thread could tell the kernel of the break by itself, but [a filter that we have not seen](bugs/own-seccomp-list-kills-malloc.md) would kill it.

## What is still over twice native

| Habit, in a throw-away program | Times native | Cause |
|---|--:|---|
| Discarding one page and touching it, other than in an allocator | 7-19 | A trip for each page |
| Discarding 64 KiB and filling it | 2.1-3.6 | Two trips, and a wake-up of the bulk pool |
| A spinning thread reads a new table, and then writes it at random | 7-8 | Zeros are lifted ahead only of writes in order. Others would have frames and no memory, which the cgroup's account cannot see |
| Four threads fill their heaps with small blocks | 2.1 | An `mprotect` for each page |

## Figures

On an idle machine of 32 cores, 53503d00 and 4b25ff11 ran in turn, three times each. The later commit has other changes too. Cells are times native, and the target is 2.

| | Before | After |
|---|--:|--:|
| A Python child writes 128 MiB at random | 12-15 | 1.9, **2.5, 2.8** |
| glibc: `sparse` | 5.2-6.5 | **6.0-7.0** |
| `discard` | 1.7-2.1 | 1.6, 1.9, **2.2** |
| `waves` | 1.3-2.0 | 1.5-1.6 |
| `small-maps` | 1.3-1.7 | 1.6-1.9 |
| Its six other habits, at most | 1.7 | 1.4 |
| Python: `sparse` | 1.5-3.4 | 2.0-**2.2** |
| Its other habits, at most | 5.8 | 1.5 |
| Java: `waves` | 0.6-1.2 | 1.4, 1.5, **2.1**, probably for its new, small young generation |
| Its other habits, at most | 1.4 | 1.4 |

That machine lacks the other allocators and Go. They ran once at 53503d00, on four cores of a loaded machine, where `buffers` in particular varies tenfold from run to run:

| | `buffers` | `waves` | `sparse` | `unwritten` | `grow` |
|---|--:|--:|--:|--:|--:|
| jemalloc | 1.6 | 0.9 | **7.0** | 1.1 | 0.9 |
| tcmalloc | 0.6 | 1.0 | 0.7 | 1.2 | 1.0 |
| mimalloc | 1.1 | 1.3 | 0.8 | 1.3 | 1.0 |
| Go | **4.8** | 1.2 | **9.2** | 0.8 | 0.9 |

`outgrow` was 5.5-7.3 times native in 0.6.1, and 7.6-9.3 with the spinning callers. It moves the same 160 MiB. That was not mended, and `waves` keeps the cost of trimming that Linux has too.

Whole programs ran three times each with 128 MiB of data, on four cores beside a full test run, so these are rough. The target is 1.1.

| igraph | Redis | numpy | JVM, of half a second | `sort` | SQLite | fio |
|--:|--:|--:|--:|--:|--:|--:|
| 0.8-1.0 | 1.05-**1.34** | 0.9-**1.46** | **1.36-1.49** | 1.03-**1.18** | 1.07-**1.63** | 1.05-**1.11** |
