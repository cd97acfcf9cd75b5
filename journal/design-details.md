# Details of the design

These are the rules and constants that are too fine for the manual. [The last section](#added-by-060) describes 0.6.0, and the others were written for 0.4.0. [The architecture](../docs/architecture.md) and [a list of words](words.md#the-words-that-went) define the terms.

## The host's folders

| Folder in `src/host` | Job |
|---|---|
| `paging` | One process's pages: `fetching` them, `evicting` them, and its `calls` |
| `cache` | Who holds how many frames, and which pages leave |
| `replicas` | The donors as this host knows them; placement, grants and repair. Hosts need not agree on which donors are alive |
| `link` | Pacing of bulk traffic |
| `state` | What a daemon leaves to its successor |
| `pools` | Which thread serves which process, and when |
| `daemon` | The `door`, the pools' real threads, attached `processes`, and userfaultfd in `arena` |

The code that is loaded into programs has no policy. The interfaces that the simulators replace are `Sender`, `AddressSpace` and `Surroundings`.
A frame is charged to its partition whether it is mapped, loading or awaiting acknowledgements.

## The pools

Each worker has a socket of its own. It *visits* one partition at a time, to take a reply or a turn, and replies come first. The latency class has a head start of 200 µs.

| Pool | Most workers on duty | When they sleep |
|---|---|---|
| Urgent | `polling-cores` or an eighth of the cores, whichever is more | They poll while there are 250 misses a second of the latency class, or 2,000 of others, and the host has a core to spare |
| Bulk | Half of the cores, and eight at most. Beside a service, a fifth of the cores or four, whichever is more | After 50 µs without work |

The bulk pool also fills new memory and serves the processes' calls. A worker that has been off duty for 3 s ends.

Sealing, opening, sending and mapping happen outside the partition's lock. The exceptions are a fault's single page of zeros, and a page from the outbox.

A worker is relieved after 100 µs in one call, or 300 µs in the bulk pool. When that happens, the others read its socket. It keeps its buffer and its claim on the pages, so a late call cannot map an old version.
Workers watch each other, and a standby thread watches when none is awake. If workers are relieved all the time then the machine is slow, and the
time limit stretches up to twentyfold.

## Nudges

A thread gets a counter once it has missed a few dozen times, and a process has at most 32 counters. As a fault begins, the counter writes the address to a
ring, which the urgent pool polls. The kernel does not let a thread sleep with a signal pending, so the thread reaches its handler.
The counter cannot tell a write from a read, so a fault on a mapped page is taken for a write.

The daemon switches a counter off if the same fault comes twice, if most faults are on local memory, or if no worker polls. The thread then
sleeps in its next fault, whose report switches the counter on again.

A sleeping thread of the latency class is woken as soon as its read has been sent, so that the wake-up and the read overlap.

## Reading ahead

The unfetched first page of a batch is its *marker*. Outside the latency class the marker is fetched last, so that a scan sleeps once for each batch.
A batch waits for frames, so a scan that rewrites goes at the pace of its write-backs. A flow has at most a round trip and 1 ms of the link unanswered, and
a shared donor spaces its bulk replies.

New memory is filled with zeros ahead of its first touch, 64 pages at a time, and the queued ranges take turns. A thread that
overtakes the bulk pool gets up to 16 of its pages at once. A discard or a fork waits for pages that are being mapped.

## Finding the rate

Both ends take the kernel's time of arrival of each bulk message, so a caller knows how long a round trip spent on the network alone.
Whatever exceeds twice the path's least such time is its *queue*, which the caller reports to the donor in its next request.

A queue counts once every message has been delayed by 250 µs and two messages' time, for six spells of 2 ms or more. Two spells are enough while the rate is being raised.
A queue that is too shallow to delay anything is not noticed. The lowered rate is held for 50 ms at first, and for up to 4 s once it has been confirmed, or 16 s while room is
being left for demand reads.

A rate starts at 25 Gbit/s or at the `link` setting, and falls when the paths to three quarters of a node's peers have a queue. It paces a host's bulk traffic. On a donor it sets the credits, and so repair's share. A bulk request is sent again after 1 ms and two round trips if its
donor has answered a later one on the same socket.

## The door

| Step | The process's evictor | The daemon |
|---|---|---|
| 1 | Sends its run's token, or as a child of `fork` the number that its parent was given | Sends a channel, its doorbell, and `/dev/userfaultfd` or the child's userfaultfd |
| 2 | Sends the userfaultfd and its own pidfd | Checks them, and starts the partition, unless a fork has already done so |
| 3 | Meanwhile maps the channel | Names the partition's record, so that the next daemon will find it, and answers |

One to four threads wait for callers and their messages, and each takes the step that a message calls for. The last starts another first. A user may have up to 512 handshakes under way, and
each message is waited for 30 s of the daemon's running time. After a handshake, its thread prepares spare channels and records, up to two of each. If none is ready, one is made on the spot.

Each class has one thread that starts the partitions of children and ends those of dead processes, and runs take turns on it. Within a run the ends come first. Otherwise a process
that forks in a loop would fill the donors with dead children.

## First writes

A first write lifts the page's protection outside the partition's lock. Until that call returns the page cannot leave, and repair
keeps its copies. A thread that writes in order gets up to 32 pages with one call. A page that a read has missed is mapped
dirty from the start if most pages like it went on to be written. Neither guess is made while replicas are short.

## Eviction and discards

The evictor gets numbered orders, one at a time, and drops hundreds of clean pages in a call. A fault on a page under an order waits for the outcome.
A read of a read-only page in the outbox maps it while its write-back goes on.

A process discards resident pages by itself, and lists them in the channel. It and the daemon take turns, without either waiting, so
no order or call meets a discarded page that is not yet listed. The frames stay charged until the daemon's next turn, which any fault, call or change of quota brings.

## Commitment and repair

- A donor that is short of memory counts towards the ceiling at the size that it can back, and at its configured size once it is down.
- Before a refusal, the host waits 200 ms for a donor that is down.
- After a read has gone to the other copy, later reads avoid the first donor until it answers a heartbeat, or anything if no heartbeat can be spared.
- A host that was cut off starts the 3 s of grace again when it gets back in touch.
- A sync moves pages only from donor to donor. The audit that follows a change of generation covers restarts, old stores and damaged pages.
- If a donor holds more copies than the host wants, the host asks for its list and frees the surplus.

## Ailing donors

A trial goes there and back on the donor's bulk port. Quick answers to two messages of four pages end it. Otherwise it runs for up to 250 ms, while a healthy donor, the
*witness*, does the same. A fault of the host's own slows the witness too, or makes every donor mute.

- A donor is late if it has no prompt answer after 125 ms and five messages, while its witness has three. An extent that needs a write then gets a copy elsewhere, but nothing is copied yet. A donor whose requests wait unread is late only after half a second.
- A donor is slow after eight trials in which its witness took under 1 ms for a page. Over half of the donors are called slow only if the rest have room in two domains.
- A donor is mute after two trials. That takes six seconds if its witness is not quick, or few healthy donors would remain. If no witness answers, it stays up for 30 s more.
- A donor is out of memory if it refuses a write to a granted copy, or says that its tmpfs cannot hold what it has granted.

## Rescue

Donors compare copies by a digest of the pages' versions. A donor that does not answer for 3 s is taken to hold nothing. A rescue whose sources die is rescued in turn, and
an extent that was never written gets none. Once repairs use the last 1/256 of a donor, it gives up the rescues that a host's copy can stand in for.

A returning host needs no new room for the rescues that it adopts, and drops them only when two other copies are complete. It frees those of ended processes.
It waits for the donors' lists after every start, and after a long silence.

## Fork

The first write to a clone copies its 4 MiB, on threads of the donor's that serve no other writes. The daemon learns the instant of a fork from the kernel's report.
It finds the children that it must kill by poisoning two pages through the userfaultfd, and reading page maps.

## Restart

- An address space keeps its userfaultfd open even after its evictor has ended. The new daemon kills whatever still maps a channel that has no evictor.
- The page map's write-protection bit shows which pages are clean, because protection is never put back.
- A call that was unanswered is repeated. No fault is served before the versions of the pages that were discarded meanwhile have been forgotten.
- An extent that was never written is audited by repeating its grant.
- Within the latency class, the smallest process is taken over first. No surplus copy is freed until every process has been taken over.

## Added by 0.6.0

### Threads

In either daemon one thread writes the log, and no other waits for it, so a stuck log delays no fault. Only a kill or an exit first gives its reason up to a second to be written. A daemon that has stopped serving ends within 2 s, even if its last lines are stuck.

Services' reads are dealt out to as many threads as keep each under half busy, up to three quarters of the cores and at most twelve. Batch runs' reads get up to half as many, at the priority of bulk work.
A thread that falls behind serves hosts in turn, and drops a read that is already waiting. An idle donor's threads all sleep.

The kernel walks all of a userfaultfd's sleepers to wake one. So a process that commits over 128 MiB gets 32 userfaultfds, its *stripes*, and deals each further extent out to one of them before it is committed.
A run of extents on one stripe is a *band*, and a mapping of its own. Bands widen as the process grows, and it makes about 1,024 at most.

Faults get frames in turn. But an instruction may need several pages at once, so threads that come back for a page get *right of way*, two at a time: their faults go first, and their last eight pages stay.

### The link

Nodes find their link's rate from the delay of bulk messages. A lasting queue towards most peers lowers the rate to what
passed, but below what the link has borne before only if it lasts 100 ms or overflows. A queue on one path lowers only that path's credit. The rate is later raised until a queue forms again.
Lasting losses of over 3% also lower it, as a link may drop instead of queueing. If they go on after three cuts, they are taken for the link's usual ones, and the rate is restored.
It stays between 100 Mbit/s and the `link` setting.

### Room

A donor grants a copy only once it has taken all its memory, so no other program can. If it lacks that for more than four, it answers `working`, takes the memory meanwhile, and is asked again.

A donor that is far larger than the rest would lower that fill for all, so it counts as no larger than one of them if the fleet then admits more.
A donor's size leaves out memory that other programs have. It counts as down instead if the fleet then admits more.
If a repair or a drain takes some donors past that fill, the ceiling falls, so that the fleet's total stays within it.
Donors [share a table](../docs/architecture.md#members), so a donor counts even if the host has never heard it. Hosts, `drain`, `resize`, `ok-to-stop` and status all get the room from one pure function, in `src/members/room.h`.
Copies that were lost show in no donor's load. So for ten minutes after it has
seen a store go, a host also keeps the sum of all hosts' extents, which donors remember from heartbeats, within that fill. Before it refuses memory, the host asks every donor afresh.
If that sum is too high even for the fleet as it was before those minutes, as when a forgotten host returns, an extent that has no complete copy gets no room.

- A new copy goes to the donor that has most of its group and can take it. So one stand-in gets all of a group's detours, repairs and drained copies. Donors rescue a process's extents to one donor too.
- A new group waits up to 2 ms for fresh word of the donors' loads.
- In a fleet of any size, if one failure domain has over half the room, every new extent gets a copy there, so none is left without a partner.
- Rebalancing moves whole groups, and gathers those that have come apart. It breaks one up only for a donor that is full or ailing, or that stays 12% above the mean of a fleet over half full, or for room that has no partner.
- A process is split into a group for each 50,000 misses a second, up to four, so that more donors share them. Clones that would take a group past 64 GiB form another. The new groups then move away.
- A process forks only after it has left a pair of donors that share ten groups' worth of the host's, if others have the room.

### Repair

- An extent has four slots. When they are full, the least useful copy becomes a *spare*, which takes no writes but is still a source.
- If a donor cannot pull from the source, a further one is tried, and the host places no copies across that cut for 30 s if it has a choice.
- When a donor's generation changes, its copies stop counting. If its heartbeat names all the copies that have lost a page since, only those and their clones do. It names the last eight.
- Those that missed no write are *audited*, 32 to a message: the donor hashes the versions on their pages' labels, and the host compares that with its own. The others, and any that differ, get a sync, which also goes by the labels.
- Such a copy counts at once, but is *unchecked* until a second audit has had every page read. Those audits give way to syncs.
- Writes wait while they cannot be made safe. A few frames stay clean so that reads continue.
- While no donor is up, the host calls all its seeds, even at addresses that have been forgotten.
- Draining and [rebalancing](../docs/scale.md#changing-the-fleet) add a further copy, and the same loop drops the old one. That one fills the new one, unless its donor ails.

### Three copies

The number is a term of the run, and commitment, writes, repair, moves, frees, `fork` and rescue all go by it. An extent is *safe* with two complete copies, and *whole* with all.

- A write waits for a third place as for a second. If no sound donor can take that copy, the extent *makes do* with two domains until it is whole again.
- A third copy is added once the second is complete, unless a write waits for it. It has jobs of its own, and donors serve its sync after every repair and rescue, and before moves.
- While any host lacks a second copy, a third has the latency class's ceiling. Without room, a process tries 640 extents a second.
- Donors read the number in the ticket's lowest bit. They judge a host's progress with third copies apart, and stand back from those while any host's second ones advance.

### Ailing donors, exactly

- A **mute** donor answers no trial, bulk read or write. It counts as silent, and then as down.
- A **slow** donor's link takes over 1 ms for a page, or loses the pages. Its copies move off, and it is the last resort.
- A **lossy** donor passes trials, but loses a write, grant or sync three times, both before and after one. Unless most donors lose work and the rest could not take it, it is then late for 0.5 s.
  That time doubles with each lapse within a minute of the last, up to 16 s. From the third it is treated like a slow one.
  A socket that gets no answers from a donor that answers others, or its heartbeats, also changes its port, since networks choose a link by that.
- So is a **restarting** donor, which has started four times without the host's extents all being safe in between. It is trusted again once it has run for twice its last life.

### Eviction and memory calls

A **clean** page has been write-protected ever since it was mapped, so it can simply be dropped. Lifted protection is never put back, except at a `fork`: in the child, and in a parent whose cgroup has no room for copies.
A page that is likely to be written is mapped dirty at once. A **dirty** page leaves by `UFFDIO_MOVE`, which is atomic and refuses pinned pages.
It also refuses read-only ones, so `mprotect` writes dirty pages back first. Any that remain are later tested for pins, copied and dropped.
A moved page that the kernel still holds is moved back, which needs its mapping unchanged. So `mprotect` and `mlock` wait for such moves to be settled.
Only code inside the address space can drop or move a page, which is why the evictor exists.

A page that is pinned, locked or short of replicas is tried again later, and may meanwhile [overdraw the quota](../docs/quotas.md#headroom).

`mremap` moves resident pages, and copies the others once they are clean. If the destination is in use, they stop at a third place until all have left the source. A pinned or lost page makes it put everything back. Several mappings move one at a time.

The daemon does a large call in steps of at most 128 extents, and serves faults and evicts between them.

A file or other local mapping at far addresses is *foreign*. The channel marks its pages, and the daemon never adopts, moves or fills them.

### Shared extents

Only a host of 0.6.0 asks for *read-only* clones, of which a donor counts one slot for each body. A donor's [rescues](../docs/architecture.md#rescue) keep them so, by their digests. A later host [treats them like any copies](room-for-children.md#blocks-that-060-left-shared).

### Frees and losses

A written copy is freed without two complete others only if it is one that was made to go around a donor and
could not be filled, if each of its writes also went to two other domains.
Donors may fill any copy that has the ticket, so frees of empty copies expire too, and a copy whose grant went unanswered is looked for as a stray.

### Rescues

Donors [remember each other](../docs/architecture.md#members), so a restart needs no seed. A host's heartbeats also introduce them to each other. A donor takes a rescue whichever boot it knows the host by, and keeps it through a change of boot, until the host frees it.

A donor frees only a rescue that it has never listed to the host, and only if it is empty, two other domains have the same pages, or a running host needs the room and
the rescue's host has an equal copy. A host takes the rescues as [strays](../docs/architecture.md#what-cannot-be-undone).

### Forks that are interrupted

From step 3 until `fork` returns, the parent holds all writes and all orders, so its set of dirty pages stays the same. That lets the child outlive its snapshot, which is lost if the daemon dies. It is also called off if the parent
is stopped in step 3 for over a second and a clone is lost, or for five while one must leave a draining donor. The parent then asks for another. The child registers its arena again and keeps only the dirty pages.
All the others are unchanged in the parent, so it takes them from the new snapshot. A daemon that is asked to stop avoids this: it begins no fork, and waits up to a second for those under way.

### Restarts, backups and clones

A served process is killed only if it has closed or replaced its evictor's descriptors, or its channel has counted more changes than its record, which is then from a backup. A daemon aborts if a record goes back under it. A child that shares an ended process's memory is killed once the kernel says that the evictor named in its channel has ended. So is a process whose channel names a living evictor that no record has. A daemon that is itself short of something exits, and leaves everything for the next.
Donors refuse messages from the host's earlier daemons, which they recognise by a number that rises with each start, the *incarnation*.
A backup would set that back, with the counts of versions, copies and forks. So every daemon first moves each of them up to the machine's uptime.

A running daemon is not displaced. Each marks itself with a file lock that `/proc/locks` shows in every namespace, and none starts beside another of its host, so a restart waits for nothing.
Only a clone of a running machine can have the same state on another kernel. Donors cannot tell its running daemon from the original. They refuse a newly started one from another address until the known one has said that it stops, or has been silent for 10 s.
