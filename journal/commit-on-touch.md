# Room for what is written

Forked processes [no longer share room](room-for-children.md). What this entry says of that describes 0.6.0.

## The problem

The fleet backs 2.8 GiB for each process, and room was taken for every mapped byte. On ten cores, `import pandas` wrote 38 MiB and committed 1.3 GiB. With an array of 512 MiB and eight idle workers it committed 16 GiB. Kuzu maps 8 TiB, and did not start.

## What was built, and what each part gains

From `tests/programs/real/commitment.py`, once each, on ten AMD cores. Figures are MiB of one copy. The target was 1.3 times what is written, plus 128 MiB for each process. The floor is what is written, rounded up to extents.

| Program | Written | `map` | `touch` | Target |
|---|--:|--:|--:|--:|
| `import pandas` | 38 | 1,324 | 44 | 177 |
| A sleeping JVM | 22 | 2,296 | 144 | 157 |
| The pool, with 256 MiB of cache | 525 | 16,320 | 940 | 1,835 |
| The pool, with 2 GiB of cache | 529 | 16,320 | 1,224 | 1,840 |

With about 32 cores the JVM took 180 MiB, and missed its target of 162. Its excess is all rounding: it writes a little in many extents.

By arithmetic, first writes alone would leave the pool at nine times 550 MiB. Sharing brings that down only as far as the pages are clean, which with the larger cache none are. Writing them back before the second fork does the rest. These steps were not measured apart.

Filling 1 GiB with `memset`, in MiB/s, five times alternately, over the simulated link:

| | `map` | `touch` |
|---|--:|--:|
| Batch | 2,598-3,116 | 2,917-3,218 |
| Latency class | 2,972-3,613 | 2,951-3,410 |
| With a limit of 256 MiB | 1,471-1,584 | 1,413-1,584 |

Kuzu 0.11.3, from Node and with its own defaults, loaded 150,000 edges and gave the native answer to a join. With 256 MiB of cache it wrote 970 MiB, committed 1,228 and read 167,000 pages back.

## Choices

**A mapping makes no call.** The process sets a bit for each extent. Reads of such extents get write-protected zeros, so a program that reads a large `calloc` takes no room. A stale fault could then poison a page just as it came into use, which the simulator found. The daemon now marks the page and looks again.

At first a new daemon searched only committed extents for mapped pages, and so missed those zeros. If the process dropped one and touched it at once, the daemon mapped it, then read of the drop, and lost track of it. The recorded check saw a discard that did nothing, and an `mremap` that lost a write, in 5 of 23 runs. The simulator has a search of its own, and could not.

**The failure is a signal from the evictor.** Poison gives a truer `SIGBUS`, and `EFAULT` in a system call. But it needs an absent page and stops reads too, so a refused write to a shared page would hide what the page holds. A signal cannot interrupt the kernel's own copy, hence the kill at the second refusal.

**A capacity refusal waits longer while a donor is away.** The ceiling falls with a donor, so a restart of 15 s would otherwise kill programs after 5.

**Sharing lives in the donor's count.** Three other designs were weighed, and not built:

| Design | Why not |
|---|---|
| A frozen base that the host owns, and children read through | Repair would keep it shared for free. But every read, refusal and loss would cross two partitions |
| Clones that repair may separate, with room kept for that | With three donors each clone still costs half a copy |
| The parent stays writable, and all children share one more slot | The first fork still doubles the room |

So relatives keep copies of their own, and only the count changes. What they tell each other for repair can waste room, but not a page: a clone is synced like any new copy. A write that reaches a read-only copy anyway takes the room that is kept for repair.
The simulator showed one way to get there: a copy whose donor was away at the parting came back, and its writable replacement was freed. Syncs and audits now give such a copy its room.

A store needed more records than bodies. It has sixteen for each, and reads only as many as were ever used, or one for each body.

**The parent keeps its grants** by having the children killed. A snapshot is worth less than its service.

**Only a second child makes the parent write back first.** A lone child usually calls `exec`, and writing back means evicting. A service never does, so a snapshot of one whose pages are all dirty still doubles its room.

## Left

- A huge mapping is far only for its first 128 GiB. Programs known to make one fill it from the bottom. Scattered use needs either a table between addresses and extents, in every place that converts them, or page numbers wider than the queues and hints have.
- Shared clones count once in the sum of hosts' extents, so a repair that fails to share them uses room that nobody has kept. A relative waits 10 s for another's repair, and then makes its own.

## A pause that killed a child

An independent check paused one of four donors for 8 s, while a parent rewrote what it shared with its child. Both fitted the fleet, but not three donors, and the child was killed after a second.
A parent now first waits out an outage, as any write does. Waiting only while the donor was away was not enough, since it comes back empty and copies must move to it.
With donors of 128 MiB, heaps of 72 and 76 MiB were killed before and live now. One of 80 MiB, which fills that fleet to its last extents, was still killed even after a minute.
So long a wait after the return also broke the simulator's bound on recovery, and it is 10 s.

The balancer ignores gaps of three extents, so the last room could stay on one donor, or make up for others that were past the ceiling. A refused write now asks for moves, if an evenly filled fleet would have its room, and a parent then waits 5 s in place of one.
The heap of 80 MiB lived in five runs of five. The simulator's seeds from 12500000001 stage the same: 3 of 200 had a refusal before, and none of 800 has now.
Waiting a minute for those moves broke the bound on recovery again. In a fleet that was truly full, the last slot presumably went from donor to donor.
A host moves only eight copies a second, and no shared ones. So a large fleet that is full to its last extents may need longer than the parent waits.
