# A frame whose page lives on in a relative is spent

## The problem

[A cgroup's account](cgroup-account.md) is drawn on for each frame. That is right only if a frame that is emptied frees a page of memory, and [after a fork it does not](bugs/parent-refills-frames-that-a-child-still-fills.md).
A run's `--limit` had [the same hole](bugs/forked-workers-overfill-the-host.md).

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Draw on the cgroup for every page that comes in while there is a child | Nothing is paid back until the next look. A server with lasting workers would be paced by the looks for ever |
| Let the page keep its frame until the child lets go | The daemon cannot see when a child lets go of a page that the parent has unmapped. And a parent with an idle child would have no frame to work in |
| A second count in the partition, of frames that await memory | It needs its own rules for a reservation's precedence, and for a child that never lets go. The ledger has both already |
| **Give the frame back, and ask for another** | Kept |

## The design

A parent that has no room for its pages twice notes which of them it has *lent*. When one gives up its frame, that frame cannot be filled, and goes back to the ledger. Every grant already draws on the cgroups, and each look finds what has really come free.
So nobody has to know which process lets go last. A page stops being lent when its copy is paid for, or an examination shows that it is the parent's alone. A parent that had the room at its fork notes nothing.

- Pages that were left to a child count as the run's in a look, and fill its reservation. So a service whose child is stopped can page in the frames that it gets.
- Once such a page is the parent's alone, it gets a frame without a draw, since it has its memory. Otherwise it could never leave a full cgroup.
- The ledger counts what a parent has replaced. As far as its children have no frames for that, it goes against the run's limit and headroom.

## What it does not cover

- A restart forgets the room that was kept for a parent that is not rationed.
- Pages that only a child still has pass for local memory as well as for the child's, so the run's quota is that much too low until the child lets go.
- A child that is stopped does not count against the limit, since it may be waiting for its parent. The cgroup still holds.
