# Two copies, no coordinator, and one repair operation

**Problem.** 300 hosts share 40 donors. No page may be lost to one donor's death, nor to one's pause and its partner's
death, and 1.5 TiB must be repaired without stalling faults.

## No consensus

A page has one writer and dies with its host, so nobody else needs to know where it is. The fleet holds 10.7 billion
pages; a directory of them, or agreement on who is dead, would be the largest part of the system and buy nothing.
Processes can address 1,688 TiB and donors hold 40 TiB at two copies, so refusal is an everyday path, and it has to
come from the donor, which alone knows its capacity.

## Does a new copy's acknowledgement count before the copy is complete?

| Option | A write to an extent whose donor died waits for | Price |
|---|---|---|
| No | Detection, then a 4 MiB copy for each extent touched. A service that writes at random over 3 GiB needs nearly all of them, a second or more of copying | None. "Complete" is simple |
| Yes | Detection, then one round trip for a grant | After a second failure the latest pages may be spread over copies, none complete |

We chose yes, for the 250 ms bound on stalls; the figures in the table are arithmetic. The price turned out small once
repair was written as a sync against the host's own table: a donor is told the versions wanted, takes each from
whichever copy has it, and reports what is missing. Filling a new copy, catching up after a pause, checking a restarted
or damaged store, draining, and declaring a page lost are all that one operation.

It also lets the copying wait. A donor that pauses for 200 ms costs a few grants and then a catch-up of the pages that
it missed, not a copy of every extent that was written.

## Writes go to every copy that is up

We first ranked copies and wrote to the best two. While a donor drains, that leaves the old copy stale before the new
one is full, so no two copies are complete even though nothing failed. Writing to all that are up is simpler, and costs
a third send only while an extent moves.

## Fork clones on the donors

Sharing extents between parent and child on the host would need reference counts, repair on behalf of several
partitions, and a lock between them, which the fence forbids. So each donor clones its copy lazily, and the child
owns its copies from the start. The fork waits until the parent has two complete copies: a clone of a single survivor
would be lost with that donor, while the paused partner held the pages under the parent's name.

The price is that a fork needs room on its parent's donors. After outages had piled copies onto two of four donors, forks were
refused with the fleet a third full. We let a fork fill a donor if the fleet as a whole had room (4ef847b), reasoning that total
room is what repair needs. It is not: with 504, 504, 64 and 64 MiB held of 512, the third donor's death left 32 MiB whose other
copy was on the fourth, and nowhere to put them. We reverted it.

Now a refused clone makes the parent move copies to donors that have room for two, under the fork's own ceiling, and try again.
The whole plan is made first, so a fork that cannot fit moves nothing. The other way was to copy into fresh places for the child.
That wastes no room, but the parent could write nothing back while it ran, or would need a second pass; a move is an ordinary
sync, during which the parent runs on. A fork during a drain turned out to be refused too, and the same moves cure that.

We looked for a safe way not to wait for the parent's whole repair, and found none. A child cloned from one copy has the weakness
above, and would be memory granted without two replicas. The wait is now cheaper for other threads: each step looks at the 16
extents being hastened, where it looked at all of them under the partition's lock.

## Donors that did not count

About one simulated run in 3,600 ended with no room for repair. Those that we traced all had three donors, and all granted memory while the host
counted only two, which need no room kept back.

| The third donor was | Seed | Now |
|---|--:|---|
| Draining, and the drain was later cancelled | 950763411 | Counted both ways, and the lower ceiling holds |
| Restarted empty, and not yet heard under its new identity | 950765845 | Its size is taken from the answer that revealed it |
| Forgotten before its repair had ended | 950764576 | Still so, and stated in the guarantees |
| Never heard by that host | 950766220 | The same. A host cannot keep room for a size that it does not know |

The simulator used to excuse any run with a full donor. It now excuses only those in which a host granted memory without knowing every donor.
